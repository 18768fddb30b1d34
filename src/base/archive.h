#pragma once

// Saves and loads plain data, for snapshots, journals and messages between nodes.
//
// An aggregate needs no code: all its fields are taken in order, so none can be forgotten. A class lists its
// state once, for both directions:
//
//   template <class Archive> void fields(Archive& a) { a(state_, queue_, deadline_); }
//
// and may ask `Archive::kLoading`, and call `a.require(condition)` to refuse what it cannot work with. Only
// ordered containers are supported, so equal states give equal bytes. Loading trusts nothing it reads.
//
// A field that came with a later format is left out of earlier ones, and is then loaded empty. A class says
// `a.since(kSomeFormat, field_)`. An aggregate has `Format since(const void* field) const`, which gives
// `Format{}` for a field that every format has.

#include <array>
#include <chrono>
#include <concepts>
#include <deque>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <variant>

#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>

#include "base/address.h"
#include "base/format.h"
#include "base/reader.h"
#include "base/writer.h"

namespace perch {
namespace archive_detail {

template <class T, template <class...> class Template>
inline constexpr bool kIs = false;
template <template <class...> class Template, class... Args>
inline constexpr bool kIs<Template<Args...>, Template> = true;

template <class T>
concept Nullable = kIs<T, std::optional> || kIs<T, std::unique_ptr>;
template <class T>
concept FixedArray = std::ranges::range<T> && requires {
  std::tuple_size<T>::value;
};
template <class T>
concept ByteRange = std::ranges::contiguous_range<T> &&
    (std::same_as<typename T::value_type, uint8_t> || std::same_as<typename T::value_type, char>);

template <class T>
struct Element {
  using Type = typename T::value_type;
};
template <class T>
requires requires { typename T::mapped_type; }
struct Element<T> {
  using Type = std::pair<typename T::key_type, typename T::mapped_type>;
};

template <class Archive, class T>
void each_field(Archive& archive, T& aggregate) {
  boost::pfr::for_each_field(aggregate, [&](auto& field) {
    if constexpr (requires { aggregate.since(&field); }) {
      archive.since(aggregate.since(&field), field);
    } else {
      archive(field);
    }
  });
}

}  // namespace archive_detail

class Saver {
 public:
  static constexpr bool kLoading = false;

  explicit Saver(Buffer& out, Format format = kFormats.newest) : out_(out), format_(format) {}

  void operator()(const auto&... values) { (save(values), ...); }
  void require(bool /*condition*/) {}
  Appender& out() { return out_; }

  template <class T>
  void since(Format first, const T& value) {
    if (format_ >= first) return save(value);
    if (value != T{}) needed_ = std::max(needed_, first);
  }

  [[nodiscard]] Format format() const { return format_; }

  // These two differ only in tagged_archive.h.
  void advisory(const auto&... values) { (save(values), ...); }
  void attach(const SharedBytes& content) { save(content.bytes()); }

  // Later than format() if something had to be left out that was not empty.
  [[nodiscard]] Format needed() const { return needed_; }

 private:
  template <class T>
  void save(const T& value) {
    using namespace archive_detail;
    if constexpr (requires(T t) { t.fields(*this); }) {
      const_cast<T&>(value).fields(*this);
    } else if constexpr (std::is_enum_v<T>) {
      save(static_cast<std::underlying_type_t<T>>(value));
    } else if constexpr (std::unsigned_integral<T>) {
      out_.varint(value);
    } else if constexpr (std::signed_integral<T>) {
      out_.varint(static_cast<uint64_t>(value) << 1 ^ (value < 0 ? ~uint64_t{0} : 0));
    } else if constexpr (kIs<T, std::chrono::duration>) {
      save(value.count());
    } else if constexpr (kIs<T, std::chrono::time_point>) {
      save(value.time_since_epoch());
    } else if constexpr (std::same_as<T, IpAddress>) {
      save(value.family);
      out_.bytes(value.bytes());
    } else if constexpr (Nullable<T>) {
      save(static_cast<bool>(value));
      if (value) save(*value);
    } else if constexpr (kIs<T, std::variant>) {
      save(value.index());
      std::visit([&](const auto& held) { save(held); }, value);
    } else if constexpr (kIs<T, std::pair>) {
      (*this)(value.first, value.second);
    } else if constexpr (std::ranges::range<T>) {
      save_range(value);
    } else {
      each_field(*this, value);
    }
  }

  template <class T>
  void save_range(const T& range) {
    static_assert(
        !requires { typename T::hasher; }, "a hash table has no stable order");
    if constexpr (!archive_detail::FixedArray<T>) out_.varint(range.size());
    if constexpr (archive_detail::ByteRange<T>) {
      out_.bytes({reinterpret_cast<const uint8_t*>(range.data()), range.size()});
    } else {
      for (const auto& element : range) save(element);
    }
  }

  Appender out_;
  Format format_;
  Format needed_ = format_;
};

class Loader {
 public:
  static constexpr bool kLoading = true;

  explicit Loader(Bytes in, Format format = kFormats.newest) : in_(in), format_(format) {}

  void operator()(auto&... values) { (load(values), ...); }
  void require(bool condition) {
    if (!condition) in_.fail();
  }

  template <class T>
  void since(Format first, T& value) {
    if (format_ >= first) return load(value);
    value = T{};
  }

  [[nodiscard]] Format format() const { return format_; }
  void advisory(auto&... values) { (load(values), ...); }
  void attach(SharedBytes& content) {
    const auto bytes = get<Bytes>();
    content = {bytes.empty() ? nullptr : std::make_shared<Buffer>(copy_of(bytes))};
  }

  Reader& in() { return in_; }
  [[nodiscard]] bool ok() const { return in_.ok(); }
  [[nodiscard]] bool empty() const { return in_.empty(); }

  template <class T>
  T get() {
    T value{};
    load(value);
    return value;
  }

 private:
  template <class T>
  void load(T& value) {
    using namespace archive_detail;
    if constexpr (requires { value.fields(*this); }) {
      value.fields(*this);
    } else if constexpr (std::same_as<T, Family>) {
      value = get<bool>() ? Family::ipv6 : Family::ipv4;
    } else if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(get<std::underlying_type_t<T>>());
    } else if constexpr (std::unsigned_integral<T>) {
      const uint64_t wide = in_.varint();
      require(wide <= std::numeric_limits<T>::max());
      value = static_cast<T>(wide);
    } else if constexpr (std::signed_integral<T>) {
      const uint64_t wide = in_.varint();
      value = static_cast<T>(wide >> 1 ^ -(wide & 1));
    } else if constexpr (kIs<T, std::chrono::duration>) {
      value = T(get<typename T::rep>());
    } else if constexpr (kIs<T, std::chrono::time_point>) {
      value = T(get<typename T::duration>());
    } else if constexpr (std::same_as<T, IpAddress>) {
      const auto family = get<Family>();
      value = IpAddress::from(family, in_.take(address_bytes(family)));
    } else if constexpr (std::same_as<T, Prefix>) {
      (*this)(value.address, value.length);
      require(value.length <= address_bits(value.family()));
    } else if constexpr (std::same_as<T, Bytes>) {
      value = in_.take(in_.varint());  // a view into the input
    } else if constexpr (Nullable<T>) {
      load_nullable(value);
    } else if constexpr (kIs<T, std::variant>) {
      load_variant(value);
    } else if constexpr (kIs<T, std::pair>) {
      (*this)(value.first, value.second);
    } else if constexpr (FixedArray<T>) {
      load_array(value);
    } else if constexpr (std::ranges::range<T>) {
      load_range(value);
    } else {
      each_field(*this, value);
    }
  }

  template <class T>
  void load_nullable(std::optional<T>& value) {
    value.reset();
    if (get<bool>()) load(value.emplace());
  }

  template <class T>
  void load_nullable(std::unique_ptr<T>& value) {
    value = get<bool>() ? std::make_unique<T>() : nullptr;
    if (value) load(*value);
  }

  template <class... Ts>
  void load_variant(std::variant<Ts...>& value) {
    const auto index = get<size_t>();
    if (index >= sizeof...(Ts)) return in_.fail();
    boost::mp11::mp_with_index<sizeof...(Ts)>(index, [&](auto i) { load(value.template emplace<i>()); });
  }

  template <class T>
  void load_array(T& array) {
    if constexpr (archive_detail::ByteRange<T>) {
      std::ranges::copy(in_.take(array.size()), array.begin());
    } else {
      for (auto& element : array) load(element);
    }
  }

  template <class T>
  void load_range(T& range) {
    const auto size = get<size_t>();
    range.clear();
    // Every element takes a byte at least, so a forged size cannot make us allocate much.
    if (size > in_.remaining()) return in_.fail();
    if constexpr (archive_detail::ByteRange<T>) {
      const Bytes bytes = in_.take(size);
      range.assign(bytes.begin(), bytes.end());
    } else {
      if constexpr (requires { range.reserve(size); }) range.reserve(std::min<size_t>(size, 1024));
      for (size_t i = 0; i < size && ok(); ++i) {
        range.insert(range.end(), get<typename archive_detail::Element<T>::Type>());
      }
    }
  }

  Reader in_;
  Format format_;
};

Buffer save(const auto& value) {
  Buffer out;
  Saver{out}(value);
  return out;
}

Format format_needed(const auto& value) {
  Buffer scratch;
  Saver saver(scratch, kFormats.oldest);
  saver(value);
  return saver.needed();
}

// Nothing unless `bytes` are exactly one T.
template <class T>
std::optional<T> load(Bytes bytes, Format format = kFormats.newest) {
  Loader loader(bytes, format);
  T value = loader.get<T>();
  if (!loader.ok() || !loader.empty()) return std::nullopt;
  return value;
}

}  // namespace perch
