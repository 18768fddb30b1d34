#include "lab/part/pieces.h"

#include <algorithm>

namespace perch::lab {

std::vector<Piece> cut_into_pieces(uint64_t run, Bytes record, size_t most) {
  const auto count = static_cast<uint32_t>(std::min(record.size() / kPieceBytes + 1, most));
  const auto start_of = [&](size_t number) { return record.begin() + record.size() * number / count; };
  std::vector<Piece> pieces;
  for (uint32_t number = 0; number < count; ++number)
    pieces.push_back({run, number, count, {start_of(number), start_of(number + 1)}});
  return pieces;
}

Result<Buffer> join_pieces(const std::vector<Piece>& pieces) {
  const Piece& first = pieces.front();
  if (std::ranges::any_of(pieces, [&](const Piece& piece) { return piece.run != first.run; }))
    return fail("the {} files are of several runs", kPieceEnding);
  Buffer record;
  for (uint32_t number = 0; number < first.count; ++number) {
    const auto piece = std::ranges::find(pieces, number, &Piece::number);
    if (piece == pieces.end())
      return fail("no machine's folder has piece {} of the operator's {}", number + 1, first.count);
    append(record, piece->bytes);
  }
  return record;
}

}  // namespace perch::lab
