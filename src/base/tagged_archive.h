#pragma once

// Saves and loads the same plain data as archive.h, in a form that earlier and later releases can read: the
// wire format of protocol buffers. A field's tag is its place in its structure, counted from 1.
//
// The loader skips fields that it does not know, and leaves those that the saver lacked at their initial
// values. So once a structure is released, its fields keep their places and new ones go last. A new field
// that an earlier release may not overlook is marked with `since`; see TaggedSaver::needed().
//
// A sandbox's state needs no such marks. Each of its fields is *critical* unless it is blank (zero, empty or
// kNever), or is listed as `a.advisory(field_)`. One bit of the key says so, and a loader refuses a critical
// field that it does not know.
//
// A range or an optional is a message whose field 1 repeats, and a variant is one with only the field of its
// alternative. A field that would be a single zero byte is left out, unless it is the last of its structure:
// that one shows how many the saver had. journal/tagged-records.md has the reasons.

#include <typeinfo>

#include "base/archive.h"

namespace perch {
namespace archive_detail {

enum class WireType : uint8_t { varint = 0, length_delimited = 2 };
inline constexpr uint8_t kCriticalBit = 4;

constexpr uint64_t field_key(uint64_t tag, WireType type) { return tag << 3 | raw(type); }

template <class T>
concept Temporal = kIs<T, std::chrono::duration> || kIs<T, std::chrono::time_point>;
template <class T>
concept Number = std::is_enum_v<T> || std::integral<T> || Temporal<T>;

// Signals carry long lists of switches, which must fit one record of the fabric. So these have no tags.
template <class T>
concept AddressList = std::same_as<T, std::vector<Ipv4Address>>;

template <class T>
inline constexpr WireType kWireType = Number<T> ? WireType::varint : WireType::length_delimited;

// Zigzag, as for any signed number, but turned by two so that kNever takes one byte and not ten.
constexpr uint64_t encode_ticks(int64_t ticks) {
  return (static_cast<uint64_t>(ticks) << 1 ^ static_cast<uint64_t>(ticks >> 63)) + 2;
}
constexpr int64_t decode_ticks(uint64_t code) { return static_cast<int64_t>((code - 2) >> 1 ^ -(code & 1)); }

// What attach() saves: short content itself, or else its place among the attachments.
using Attached = std::variant<Bytes, uint64_t>;

}  // namespace archive_detail

// Long runs of bytes that travel beside an archive, so that saving does not have to copy them.
using Attachments = std::deque<SharedBytes>;

class TaggedSaver {
 public:
  static constexpr bool kLoading = false;

  enum class Fields : uint8_t { advisory, critical };

  explicit TaggedSaver(Buffer& out, Fields fields = Fields::advisory) : out_(out), fields_(fields) {}

  void operator()(const auto&... values) { (save_next(values), ...); }
  void require(bool /*condition*/) {}
  [[nodiscard]] static Format format() { return kFormats.newest; }

  template <class T>
  void since(Format first, const T& value) {
    if (first > needed_ && value != T{}) needed_ = first;
    (*this)(value);
  }

  void advisory(const auto&... values) {
    const Fields outer = std::exchange(fields_, Fields::advisory);
    (*this)(values...);
    fields_ = outer;
  }

  // Without this, attach() saves the bytes in place.
  void collect_attachments(Attachments& attachments) { attachments_ = &attachments; }
  void attach(const SharedBytes& content) {
    constexpr size_t kShortBytes = 256;
    if (attachments_ == nullptr || content.bytes().size() <= kShortBytes)
      return (*this)(archive_detail::Attached(content.bytes()));
    (*this)(archive_detail::Attached(attachments_->size()));
    attachments_->push_back(content);
  }

  // The oldest format whose readers overlook nothing that is marked with `since`.
  [[nodiscard]] Format needed() const { return needed_; }

 private:
  void save_next(const auto& value) {
    if (zero_field_at_ != kNoField) out_.resize(zero_field_at_);
    zero_field_at_ = kNoField;
    const size_t key_at = out_.size();
    const size_t value_at = save_field(++last_tag_, value);
    if (out_[value_at] == 0) zero_field_at_ = key_at;
  }

  // Returns where the number or the length begins.
  template <class T>
  size_t save_field(uint64_t tag, const T& value) {
    using namespace archive_detail;
    const size_t key_at = out_.size();
    Appender(out_).varint(field_key(tag, kWireType<T>));
    const size_t value_at = out_.size();
    bool is_blank = false;
    if constexpr (Temporal<T>) {
      Appender(out_).varint(encode_ticks((value - T{}).count()));
      is_blank = value == T{} || value == T::max();
    } else if constexpr (Number<T>) {
      Saver{out_}(value);
      is_blank = value == T{};
    } else {
      Appender(out_).u8(0);
      const size_t start = out_.size();
      const uint64_t outer_tag = std::exchange(last_tag_, 0);
      const size_t critical_before = critical_fields_;
      is_blank = !save_content(value) && critical_fields_ == critical_before;
      last_tag_ = outer_tag;
      zero_field_at_ = kNoField;
      write_length_before(start);
    }
    if (is_blank || fields_ == Fields::advisory) return value_at;
    out_[key_at] |= kCriticalBit;
    ++critical_fields_;
    return value_at;
  }

  // Returns whether the value holds something, even if all its fields are blank.
  template <class T>
  bool save_content(const T& value) {
    using namespace archive_detail;
    static_assert(
        !requires { typename T::hasher; }, "a hash table has no stable order");
    if constexpr (requires(T t) { t.fields(*this); }) {
      const_cast<T&>(value).fields(*this);
    } else if constexpr (std::same_as<T, IpAddress>) {
      append(out_, value.bytes());
      return value != IpAddress{};
    } else if constexpr (Nullable<T> || kIs<T, std::shared_ptr>) {
      if (value) save_field(1, *value);
      return static_cast<bool>(value);
    } else if constexpr (kIs<T, std::variant>) {
      std::visit([&](const auto& held) { save_field(value.index() + 1, held); }, value);
      return value.index() != 0;
    } else if constexpr (kIs<T, std::pair>) {
      (*this)(value.first, value.second);
    } else if constexpr (std::ranges::range<T>) {
      return save_range(value);
    } else {
      each_field(*this, value);
    }
    return false;
  }

  template <class T>
  bool save_range(const T& range) {
    using namespace archive_detail;
    if constexpr (ByteRange<T>) {
      append(out_, {reinterpret_cast<const uint8_t*>(range.data()), range.size()});
    } else if constexpr (AddressList<T>) {
      for (const Ipv4Address address : range) Appender(out_).u32(address.value);
    } else {
      for (const auto& element : range) save_field(1, element);
    }
    if constexpr (FixedArray<T> && ByteRange<T>) return range != T{};
    return !FixedArray<T> && !std::ranges::empty(range);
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

  static constexpr size_t kNoField = SIZE_MAX;

  Buffer& out_;
  Fields fields_;
  Attachments* attachments_ = nullptr;
  uint64_t last_tag_ = 0;
  size_t zero_field_at_ = kNoField;  // if that is the last so far of the present structure
  size_t critical_fields_ = 0;
  Format needed_ = kTenantFormat;  // the first with tags
};

class TaggedLoader {
 public:
  static constexpr bool kLoading = true;

  // The innermost structure that could not be loaded.
  struct Refusal {
    const std::type_info* structure = nullptr;
    uint64_t unknown_field = 0;  // if it has a critical one of a later release
  };

  explicit TaggedLoader(Bytes message, const Attachments* attachments = nullptr)
      : in_(message), attachments_(attachments) {}

  void operator()(auto&... values) { (load_next(values), ...); }
  void require(bool condition) { in_.require(condition); }
  [[nodiscard]] bool ok() const { return in_.ok(); }
  [[nodiscard]] static Format format() { return kFormats.newest; }
  void since(Format /*first*/, auto& value) { (*this)(value); }
  void advisory(auto&... values) { (*this)(values...); }

  template <class T>
  T get() {
    T value{};
    (*this)(value);
    return value;
  }

  void attach(SharedBytes& content) {
    const auto attached = get<archive_detail::Attached>();
    if (const Bytes* bytes = std::get_if<Bytes>(&attached)) {
      content = {bytes->empty() ? nullptr : std::make_shared<Buffer>(copy_of(*bytes))};
      return;
    }
    const uint64_t place = std::get<uint64_t>(attached);
    if (attachments_ == nullptr || place >= attachments_->size()) return require(false);
    content = (*attachments_)[place];
  }

  // Skips the fields of later releases. False if one of them is critical, or the message was malformed.
  [[nodiscard]] bool finish() {
    using namespace archive_detail;
    while (!in_.empty()) {
      const auto marked_key = in_.get<uint64_t>();
      const uint64_t key = marked_key & ~uint64_t{kCriticalBit};
      const uint64_t tag = key >> 3;
      const bool has_length = key == field_key(tag, WireType::length_delimited);
      require(tag > last_tag_ && (has_length || key == field_key(tag, WireType::varint)));
      if (ok() && marked_key != key) refusal_.unknown_field = tag;
      require(marked_key == key);
      const auto number_or_length = in_.get<uint64_t>();
      if (has_length) in_.in().skip(number_or_length);
    }
    return ok();
  }

  [[nodiscard]] const Refusal& refusal() const { return refusal_; }

 private:
  [[nodiscard]] uint64_t next_tag() { return Reader(in_.in()).varint() >> 3; }

  void load_next(auto& value) {
    if (next_tag() <= ++last_tag_) return load_field(last_tag_, value);
    static constexpr std::array<uint8_t, 1> kZero{};
    TaggedLoader left_out(kZero);
    left_out.load_value(value);
    require(left_out.ok());
  }

  template <class T>
  void load_field(uint64_t tag, T& value) {
    using namespace archive_detail;
    if (next_tag() != tag) return;
    require((in_.get<uint64_t>() & ~uint64_t{kCriticalBit}) == field_key(tag, kWireType<T>));
    load_value(value);
  }

  template <class T>
  void load_value(T& value) {
    using namespace archive_detail;
    if constexpr (Temporal<T>) {
      value = T(decltype(value - T{})(decode_ticks(in_.get<uint64_t>())));
    } else if constexpr (Number<T>) {
      in_(value);
    } else if constexpr (std::same_as<T, Bytes>) {
      in_(value);  // a view into the input
    } else {
      TaggedLoader content(in_.get<Bytes>(), attachments_);
      content.load_content(value);
      if (content.finish()) return;
      refusal_ = content.refusal_;
      if (refusal_.structure == nullptr) refusal_.structure = &typeid(T);
      require(false);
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

  template <class T>
  void load_container(std::unique_ptr<T>& value) {
    value = in_.empty() ? nullptr : std::make_unique<T>();
    if (value) load_field(1, *value);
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
    } else if constexpr (AddressList<T>) {
      range.clear();
      while (!in_.empty()) range.push_back({in_.in().u32()});
    } else {
      range.clear();
      if constexpr (requires { range.reserve(1); }) range.reserve(count_fields());
      while (next_tag() == 1) {
        typename Element<T>::Type element{};
        load_field(1, element);
        range.insert(range.end(), std::move(element));
      }
    }
  }

  // So that a loaded vector has no room to spare. A forged count cannot make us allocate much.
  size_t count_fields() {
    size_t count = 0;
    for (Reader rest = in_.in(); !rest.empty() && count < 1024; ++count) {
      const bool has_length = (rest.varint() & raw(archive_detail::WireType::length_delimited)) != 0;
      const uint64_t number_or_length = rest.varint();
      if (has_length) rest.skip(number_or_length);
    }
    return count;
  }

  Loader in_;
  const Attachments* attachments_;
  uint64_t last_tag_ = 0;
  Refusal refusal_;
};

Buffer save_tagged(const auto& value, TaggedSaver::Fields fields = TaggedSaver::Fields::advisory) {
  Buffer out;
  TaggedSaver{out, fields}(value);
  return out;
}

// Nothing unless `bytes` begin with one T.
template <class T>
std::optional<T> load_tagged(Bytes bytes) {
  if (Reader(bytes).varint() >> 3 != 1) return std::nullopt;
  TaggedLoader loader(bytes);
  T value{};
  loader(value);
  if (!loader.finish()) return std::nullopt;
  return value;
}

// Names what a loader has refused, as in "this build lacks field 26 of bgp::Peer".
std::string to_string(const TaggedLoader::Refusal& refusal);

}  // namespace perch
