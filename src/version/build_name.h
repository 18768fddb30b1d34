#pragma once

namespace perch {

// The release and a digest of the sources, as in "0.2.0+5f3a9c01".
const char* build_name();

}  // namespace perch
