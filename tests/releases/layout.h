#pragma once

// Lists the layout that base/tagged_archive.h gives a type: a line for each number, address or run of bytes
// that it can hold, by the tags that lead there. Empty containers are listed as if they had an element.

#include <set>

#include <fmt/format.h>

#include "base/tagged_archive.h"

namespace perch::test {

class Layout {
 public:
  static constexpr bool kLoading = false;

  template <class T>
  void add(std::string name, const T& value = T{}) {
    path_ = std::move(name);
    list(value);
  }

  [[nodiscard]] const std::set<std::string>& lines() const { return lines_; }

  // --- As an archive

  void operator()(const auto&... values) { (list_field(std::to_string(++last_tag_), values), ...); }
  void since(Format /*first*/, const auto& value) { (*this)(value); }
  void advisory(const auto&... values) { (*this)(values...); }
  void attach(const SharedBytes& /*content*/) { (*this)(archive_detail::Attached{}); }
  void require(bool /*condition*/) {}
  [[nodiscard]] static Format format() { return kFormats.newest; }

 private:
  void list_field(const std::string& tag, const auto& value) {
    const std::string outer_path = std::exchange(path_, path_ + "." + tag);
    const uint64_t outer_tag = last_tag_;
    list(value);
    last_tag_ = outer_tag;
    path_ = outer_path;
  }

  void add_line(std::string_view kind) { lines_.insert(fmt::format("{} {}", path_, kind)); }

  template <class T>
  void list(const T& value) {
    using namespace archive_detail;
    last_tag_ = 0;
    if constexpr (requires(T t) { t.fields(*this); }) {
      const_cast<T&>(value).fields(*this);
    } else if constexpr (Number<T>) {
      add_line(kind_of_number<T>());
    } else if constexpr (std::same_as<T, IpAddress>) {
      add_line("address");
    } else if constexpr (std::same_as<T, Prefix>) {
      add_line("prefix");
    } else if constexpr (AddressList<T>) {
      add_line("addresses");
    } else if constexpr (ByteRange<T>) {
      add_line("bytes");
    } else {
      list_parts(value);
    }
  }

  template <class T>
  void list_parts(const T& value) {
    using namespace archive_detail;
    if constexpr (Nullable<T> || kIs<T, std::shared_ptr>) {
      list_field("?", std::remove_cvref_t<decltype(*value)>{});
    } else if constexpr (kIs<T, std::variant>) {
      boost::mp11::mp_for_each<T>([this](const auto& alternative) { (*this)(alternative); });
    } else if constexpr (kIs<T, std::pair>) {
      (*this)(value.first, value.second);
    } else if constexpr (FixedArray<T>) {
      list_field(fmt::format("[{}]", value.size()), value.front());
    } else if constexpr (std::ranges::range<T>) {
      list_field("[]", typename Element<T>::Type{});
    } else {
      each_field(*this, value);
    }
  }

  // A number may grow wider, so its width is not listed.
  template <class T>
  static std::string kind_of_number() {
    if constexpr (archive_detail::Temporal<T>) {
      const bool is_duration = archive_detail::kIs<T, std::chrono::duration>;
      return fmt::format("{} in {}/{} s", is_duration ? "duration" : "time", T::period::num, T::period::den);
    } else if constexpr (std::is_enum_v<T>) {
      return "enum";
    } else if constexpr (std::same_as<T, bool>) {
      return "bool";
    } else {
      return std::is_signed_v<T> ? "signed" : "unsigned";
    }
  }

  std::set<std::string> lines_;
  std::string path_;
  uint64_t last_tag_ = 0;
};

}  // namespace perch::test
