#include "base/tagged_archive.h"

#include <boost/algorithm/string/erase.hpp>
#include <boost/core/demangle.hpp>
#include <fmt/format.h>

namespace perch {

std::string to_string(const TaggedLoader::Refusal& refusal) {
  const std::string structure =
      refusal.structure == nullptr
          ? "its outermost record"
          : boost::algorithm::erase_all_copy(boost::core::demangle(refusal.structure->name()), "perch::");
  return refusal.unknown_field != 0
             ? fmt::format("this build lacks field {} of {}", refusal.unknown_field, structure)
             : fmt::format("{} is malformed, or has a value that this build lacks", structure);
}

}  // namespace perch
