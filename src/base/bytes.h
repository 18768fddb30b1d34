#pragma once

#include <bit>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include <boost/endian/conversion.hpp>

namespace perch {

using Bytes = std::span<const uint8_t>;
using MutableBytes = std::span<uint8_t>;
using Buffer = std::vector<uint8_t>;

// The bytes of `buffer` from `offset` on. Nobody changes a buffer while another holds it too.
struct SharedBytes {
  std::shared_ptr<Buffer> buffer;
  size_t offset = 0;

  [[nodiscard]] Bytes bytes() const { return buffer ? Bytes(*buffer).subspan(offset) : Bytes(); }
};

// Network byte order at any alignment. The caller has checked the bounds; see Reader and Writer otherwise.
template <std::unsigned_integral T>
T load_be(const uint8_t* at) {
  return boost::endian::endian_load<T, sizeof(T), boost::endian::order::big>(at);
}

template <std::unsigned_integral T>
void store_be(uint8_t* at, T value) {
  boost::endian::endian_store<T, sizeof(T), boost::endian::order::big>(at, value);
}

inline Bytes bytes_of(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

inline std::string_view text_of(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

inline Buffer copy_of(Bytes bytes) { return {bytes.begin(), bytes.end()}; }

// For short-lived buffers. At odd sizes they would leave holes among the allocator's long-lived objects.
inline void make_room(Buffer& buffer, size_t more) {
  if (buffer.capacity() - buffer.size() < more) buffer.reserve(std::bit_ceil(buffer.size() + more));
}

inline void append(Buffer& buffer, Bytes bytes) { buffer.insert(buffer.end(), bytes.begin(), bytes.end()); }

}  // namespace perch
