#pragma once

// Chunks and batches end in a hash of themselves. A bit that flips on the way can pass TCP's checksum, and
// would give a copy a wrong route that nothing else shows. The seal is the same in every format version.

#include <optional>

#include "base/bytes.h"

namespace perch::sandbox {

void seal(Buffer& bytes);

// The bytes without their seal, if it is whole.
std::optional<Bytes> unseal(Bytes bytes);

}  // namespace perch::sandbox
