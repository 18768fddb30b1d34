#pragma once

// The operator's record grows with the fleet, as it tells where every customer was. The nodes' machines grow
// in number with it and have next to nothing to record, so one that is too large is left with them in pieces.

#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace perch::lab {

struct Piece {
  uint64_t run = 0;
  uint32_t number = 0;
  uint32_t count = 0;
  Buffer bytes;
};

inline constexpr std::string_view kPieceEnding = ".piece";
inline constexpr size_t kPieceBytes = 40'000;  // leaves room for its machine's own record

// As few as keep each within kPieceBytes, but never more than `most`.
std::vector<Piece> cut_into_pieces(uint64_t run, Bytes record, size_t most);

// Takes them in any order, and any number of copies of each. There must be at least one.
Result<Buffer> join_pieces(const std::vector<Piece>& pieces);

}  // namespace perch::lab
