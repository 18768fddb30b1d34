#pragma once

// Saves and loads the same plain data as archive.h, in a form that earlier and later releases can read: the
// wire format of protocol buffers. A field's tag is its place in its structure, counted from 1.
//
// The loader skips fields that it does not know, and leaves those that are missing at their initial values.
// So once a structure is released, its fields keep their places and new ones go last. A new field that an
// earlier release may not overlook is marked with `since`; see TaggedSaver::needed().
//
// A range or an optional is a message whose field 1 repeats, and a variant is one with only the field of its
// alternative. journal/tagged-records.md has the reasons.

#include "base/archive.h"

namespace perch {
namespace archive_detail {

enum class WireType : uint8_t { varint = 0, length_delimited = 2 };

constexpr uint64_t field_key(uint64_t tag, WireType type) { return tag << 3 | raw(type); }

template <class T>
concept Number =
    std::is_enum_v<T> || std::integral<T> || kIs<T, std::chrono::duration> || kIs<T, std::chrono::time_point>;

template <class T>
inline constexpr WireType kWireType = Number<T> ? WireType::varint : WireType::length_delimited;

}  // namespace archive_detail

class TaggedSaver {
 public:
  static constexpr bool kLoading = false;

  explicit TaggedSaver(Buffer& out) : out_(out) {}

  void operator()(const auto&... values) { (save_field(++last_tag_, values), ...); }
  void require(bool /*condition*/) {}
  [[nodiscard]] static Format format() { return kFormats.newest; }

  template <class T>
  void since(Format first, const T& value) {
    if (first > needed_ && value != T{}) needed_ = first;
    (*this)(value);
  }

  // The oldest format whose readers overlook nothing that matters.
  [[nodiscard]] Format needed() const { return needed_; }

 private:
  template <class T>
  void save_field(uint64_t tag, const T& value) {
    Appender(out_).varint(field_key(tag, archive_detail::kWireType<T>));
    if constexpr (archive_detail::Number<T>) {
      Saver{out_}(value);
    } else {
      Appender(out_).u8(0);
      const size_t start = out_.size();
      const uint64_t outer_tag = std::exchange(last_tag_, 0);
      save_content(value);
      last_tag_ = outer_tag;
      write_length_before(start);
    }
  }

  template <class T>
  void save_content(const T& value) {
    using namespace archive_detail;
    static_assert(
        !requires { typename T::hasher; }, "a hash table has no stable order");
    if constexpr (requires(T t) { t.fields(*this); }) {
      const_cast<T&>(value).fields(*this);
    } else if constexpr (std::same_as<T, IpAddress>) {
      append(out_, value.bytes());
    } else if constexpr (Nullable<T> || kIs<T, std::shared_ptr>) {
      if (value) save_field(1, *value);
    } else if constexpr (kIs<T, std::variant>) {
      std::visit([&](const auto& held) { save_field(value.index() + 1, held); }, value);
    } else if constexpr (kIs<T, std::pair>) {
      (*this)(value.first, value.second);
    } else if constexpr (ByteRange<T>) {
      append(out_, {reinterpret_cast<const uint8_t*>(value.data()), value.size()});
    } else if constexpr (std::ranges::range<T>) {
      for (const auto& element : value) save_field(1, element);
    } else {
      each_field(*this, value);
    }
  }

  // One byte was left for the length, which is nearly always enough.
  void write_length_before(size_t start) {
    std::array<uint8_t, 10> room{};
    Writer length(room);
    length.varint(out_.size() - start);
    out_[start - 1] = room[0];
    const Bytes rest = length.written().subspan(1);
    if (!rest.empty()) out_.insert(out_.begin() + static_cast<ptrdiff_t>(start), rest.begin(), rest.end());
  }

  Buffer& out_;
  uint64_t last_tag_ = 0;
  Format needed_ = kTenantFormat;  // the first with tags
};

class TaggedLoader {
 public:
  static constexpr bool kLoading = true;

  explicit TaggedLoader(Bytes message) : in_(message) {}

  void operator()(auto&... values) { (load_field(++last_tag_, values), ...); }
  void require(bool condition) { in_.require(condition); }
  [[nodiscard]] static Format format() { return kFormats.newest; }
  void since(Format /*first*/, auto& value) { (*this)(value); }

  // Skips the fields of later releases. False if the message was malformed.
  [[nodiscard]] bool finish() {
    using enum archive_detail::WireType;
    while (!in_.empty()) {
      const auto key = in_.get<uint64_t>();
      const uint64_t tag = key >> 3;
      require(tag > last_tag_ && (key == field_key(tag, varint) || key == field_key(tag, length_delimited)));
      const auto number_or_length = in_.get<uint64_t>();
      if (key == field_key(tag, length_delimited)) in_.in().skip(number_or_length);
    }
    return in_.ok();
  }

 private:
  [[nodiscard]] uint64_t next_tag() { return Reader(in_.in()).varint() >> 3; }

  template <class T>
  void load_field(uint64_t tag, T& value) {
    if (next_tag() != tag) return;
    require(in_.get<uint64_t>() == field_key(tag, archive_detail::kWireType<T>));
    if constexpr (archive_detail::Number<T>) {
      in_(value);
    } else {
      TaggedLoader content(in_.get<Bytes>());
      content.load_content(value);
      require(content.finish());
    }
  }

  template <class T>
  void load_content(T& value) {
    using namespace archive_detail;
    if constexpr (requires { value.fields(*this); }) {
      value.fields(*this);
    } else if constexpr (kIs<T, std::pair>) {
      (*this)(value.first, value.second);
    } else if constexpr (std::same_as<T, Prefix>) {
      (*this)(value.address, value.length);
      require(value.length <= address_bits(value.family()));
    } else if constexpr (requires { load_container(value); }) {
      load_container(value);
      require(in_.empty());  // only structures gain fields
    } else {
      each_field(*this, value);
    }
  }

  template <std::same_as<IpAddress> T>
  void load_container(T& address) {
    const Family family = in_.in().remaining() == address_bytes(Family::ipv4) ? Family::ipv4 : Family::ipv6;
    address = IpAddress::from(family, in_.in().take(address_bytes(family)));
  }

  template <class T>
  void load_container(std::optional<T>& value) {
    value.reset();
    if (!in_.empty()) load_field(1, value.emplace());
  }

  template <class... Ts>
  void load_container(std::variant<Ts...>& value) {
    const uint64_t tag = next_tag();
    if (tag == 0 || tag > sizeof...(Ts)) return require(false);
    boost::mp11::mp_with_index<sizeof...(Ts)>(
        tag - 1, [&](auto index) { load_field(tag, value.template emplace<index>()); });
  }

  template <std::ranges::range T>
  void load_container(T& range) {
    using namespace archive_detail;
    if constexpr (FixedArray<T> && ByteRange<T>) {
      in_(range);
    } else if constexpr (FixedArray<T>) {
      for (auto& element : range) load_field(1, element);
    } else if constexpr (ByteRange<T>) {
      const Bytes bytes = in_.in().take(in_.in().remaining());
      range.assign(bytes.begin(), bytes.end());
    } else {
      range.clear();
      while (next_tag() == 1) {
        typename Element<T>::Type element{};
        load_field(1, element);
        range.insert(range.end(), std::move(element));
      }
    }
  }

  Loader in_;
  uint64_t last_tag_ = 0;
};

// Nothing unless `bytes` begin with one T.
template <class T>
std::optional<T> load_tagged(Bytes bytes) {
  if (Reader(bytes).varint() != field_key(1, archive_detail::kWireType<T>)) return std::nullopt;
  TaggedLoader loader(bytes);
  T value{};
  loader(value);
  if (!loader.finish()) return std::nullopt;
  return value;
}

}  // namespace perch
