#pragma once

// What a machine leaves for `perch-lab report`, and how it is kept small.

#include "lab/part/bulletin.h"

namespace perch::lab {

struct RecordFile {
  RunLabel run;
  PartRecord part;
};

inline constexpr std::string_view kRecordEnding = ".record";
inline constexpr size_t kRecordBytes = 50'000;

// Compressed, and with its peers' evidence abridged if that brings it within kRecordBytes. It cannot where
// one machine plays many hundreds of customers, nor for the operator of a large fleet: see pieces.h.
Buffer pack(const RecordFile& record, const Plan& plan);
std::optional<RecordFile> unpack(Bytes packed);

}  // namespace perch::lab
