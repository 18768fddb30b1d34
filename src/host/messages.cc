#include "host/messages.h"

#include "base/tagged_archive.h"

namespace perch {

template <>
Buffer save(const host::Message& value) {
  return save_tagged(value);
}

template <>
std::optional<host::Message> load(Bytes bytes, Format /*format*/) {
  return load_tagged<host::Message>(bytes);
}

}  // namespace perch
