#include "host/messages.h"

#include "base/tagged_archive.h"

namespace perch {

template <>
Buffer save(const host::Message& value) {
  constexpr size_t kUsualBytes = 64;
  const auto* chunk = std::get_if<host::Chunk>(&value.body);
  Buffer bytes;
  bytes.reserve(kUsualBytes + (chunk != nullptr ? chunk->bytes.size() : 0));
  TaggedSaver{bytes}(value);
  return bytes;
}

template <>
std::optional<host::Message> load(Bytes bytes, Format /*format*/) {
  return load_tagged<host::Message>(bytes);
}

}  // namespace perch
