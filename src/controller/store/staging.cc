#include "controller/store/staging.h"

#include "controller/store/records.h"

namespace perch::controller {
namespace {

constexpr std::string_view kStaged = "perch/state/staged/";
constexpr char kMark[] = "perch/state/staged/whole";

constexpr size_t kPartWrites = kMaxTransactionOps / 2;
constexpr size_t kPartBytes = 4 << 20;

std::vector<Writes> divide(Writes writes) {
  std::vector<Writes> parts(1);
  for (size_t bytes = 0; !writes.empty();) {
    auto write = writes.extract(writes.begin());
    const size_t size = write.key().size() + (write.mapped() ? write.mapped()->size() : 0);
    if (bytes > 0 && (bytes + size > kPartBytes || parts.back().size() == kPartWrites)) {
      parts.emplace_back();
      bytes = 0;
    }
    bytes += size;
    parts.back().insert(std::move(write));
  }
  return parts;
}

}  // namespace

Staged stage(Writes writes) {
  std::vector<Writes> parts = divide(std::move(writes));
  Staged staged{.deciding = std::move(parts.back())};
  parts.pop_back();
  if (parts.empty()) return staged;
  for (Writes& part : parts) {
    const std::string key = fmt::format("{}{}", kStaged, staged.before.size());
    staged.before.emplace_back()[key] = encode(part);
    part[key] = std::nullopt;
  }
  staged.deciding[kMark] = "";
  staged.after = std::move(parts);
  staged.after.back()[kMark] = std::nullopt;
  return staged;
}

Result<std::vector<Writes>> finish_staging(Listing& listing) {
  const bool is_whole = std::ranges::count(listing.entries, kMark, &Entry::key) != 0;
  std::vector<Writes> remaining;
  for (const Entry& entry : listing.entries) {
    if (!entry.key.starts_with(kStaged)) continue;  // the mark comes last, in the order of keys
    auto part = is_whole && entry.key != kMark ? decode<Writes>(entry.value) : Writes{};
    if (!part) return unreadable(entry);
    remaining.emplace_back(std::move(*part))[entry.key] = std::nullopt;
  }
  for (const Writes& part : remaining) {
    std::erase_if(listing.entries, [&](const Entry& entry) { return part.contains(entry.key); });
    for (const auto& [key, value] : part) {
      if (value) listing.entries.push_back({key, *value});
    }
  }
  if (!remaining.empty()) std::ranges::sort(listing.entries, {}, &Entry::key);
  return remaining;
}

}  // namespace perch::controller
