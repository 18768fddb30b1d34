#include "ownership/signals.h"

#include "base/tagged_archive.h"

namespace perch {

template <>
Buffer save(const ownership::Signal& value) {
  return save_tagged(value);
}

template <>
std::optional<ownership::Signal> load(Bytes bytes, Format /*format*/) {
  return load_tagged<ownership::Signal>(bytes);
}

}  // namespace perch
