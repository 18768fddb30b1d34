#pragma once

// Stores a path as its difference from another. The routes of one PE share their next hop, label, targets,
// originator and cluster list, which are half of their bytes.

#include "border/path.h"

namespace perch::border {

void encode_difference(Buffer& out, const Path& path, const Path& base);
Path decode_difference(Bytes difference, const Path& base);

}  // namespace perch::border
