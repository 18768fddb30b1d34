#include "fib/arena.h"

#include <sys/mman.h>

#include "base/check.h"

namespace perch::fib {
namespace {

constexpr size_t kLineBytes = 64;
constexpr size_t kMaxCachedSize = 4096;
constexpr size_t kMaxCachedBytes = 256 << 10;
constexpr size_t kMaxRetired = 128;
constexpr size_t kTrimmedBytes = 2 << 20;  // less would split a huge page for good

// The last Ref, and the longest record behind it.
constexpr size_t kReachBytes = (size_t{1} << 32) + kTrimmedBytes;

MutableBytes map_lazily(size_t size) {
  const MutableBytes block = map_reach_of_refs(size).first(size);
  // Lookups are scattered, and even a prefetch waits for a miss in the TLB.
  madvise(block.data(), size, MADV_HUGEPAGE);
  return block;
}

size_t round_up(size_t size, size_t unit) { return (size + unit - 1) / unit * unit; }

}  // namespace

MutableBytes map_reach_of_refs(size_t used_bytes) {
  void* reach = mmap(nullptr, kReachBytes, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  PERCH_CHECK(reach != MAP_FAILED && used_bytes <= kReachBytes);
  // A small machine that does not overcommit memory refuses the first.
  PERCH_CHECK(mprotect(reach, kReachBytes, PROT_READ | PROT_WRITE) == 0 ||
              mprotect(reach, used_bytes, PROT_READ | PROT_WRITE) == 0);
  return {static_cast<uint8_t*>(reach), kReachBytes};
}

Arena::Arena(MutableBytes block, uint32_t lanes)
    : Memory{block.data()}, size_(block.size()), lanes_(lanes), used_(kLanesAt + lanes * sizeof(Lane)) {
  PERCH_CHECK(lanes > 0 && used_ < size_ && size_ <= UINT32_MAX);
  add_hole({static_cast<Ref>(used_), static_cast<uint32_t>(size_ - used_)});
}

Arena::Arena(size_t size) : Arena(map_lazily(size), 1) { is_own_ = is_anonymous_ = true; }

Arena::Arena(const Arena& first, MutableBytes behind)
    : Memory{first.base}, size_(behind.size()), lanes_(1), is_anonymous_(true), used_(0) {
  if (behind.empty()) return;
  const auto at = static_cast<size_t>(behind.data() - base);
  PERCH_CHECK(at >= first.size() && at + size_ <= UINT32_MAX);
  add_hole({static_cast<Ref>(at), static_cast<uint32_t>(size_)});
}

Arena::~Arena() {
  if (is_own_) munmap(base, kReachBytes);
}

bool Arena::has_room(size_t size) {
  const auto fits = [&] {
    return !holes_by_size_.empty() && holes_by_size_.rbegin()->first >= size + kLineBytes;
  };
  if (fits()) return true;
  reclaim();
  merge_cached();
  return fits();
}

Ref Arena::allocate(size_t size) {
  size = rounded(size);
  used_ += size;
  if (size / kUnit < cached_.size() && !cached_[size / kUnit].empty()) {
    const Ref ref = cached_[size / kUnit].back();
    cached_[size / kUnit].pop_back();
    cached_bytes_ -= size;
    return ref;
  }
  const size_t alignment = size % kLineBytes == 0 ? kLineBytes : kUnit;
  const auto best = holes_by_size_.lower_bound({size + alignment - kUnit, 0});
  PERCH_CHECK(best != holes_by_size_.end());
  const Extent hole{best->second, best->first};
  const auto start = static_cast<Ref>(round_up(hole.at, alignment));
  const auto end = static_cast<Ref>(start + size);
  remove_hole(hole);
  add_hole({hole.at, start - hole.at});
  add_hole({end, hole.at + hole.size - end});
  return start;
}

void Arena::retire(Ref ref, size_t size) {
  const Extent extent{ref, static_cast<uint32_t>(rounded(size))};
  used_ -= extent.size;
  if (lanes_ == 1) return free(extent);
  retired_.push_back(extent);
  if (retired_.size() >= kMaxRetired) reclaim();
}

// A lane makes its sequence odd before it reads anything. So either this sees that, or the lane sees what has
// been written before this.
void Arena::wait_for_lanes() const {
  __atomic_fetch_add(&at<Lane>(kLanesAt).sequence, 2, __ATOMIC_SEQ_CST);  // as a full barrier
  for (uint32_t lane = 1; lane < lanes_; ++lane) {
    const u64& sequence = at<Lane>(kLanesAt + lane * sizeof(Lane)).sequence;
    const u64 seen = __atomic_load_n(&sequence, __ATOMIC_SEQ_CST);
    while (seen % 2 != 0 && once(sequence) == seen) {
    }
  }
}

void Arena::trim() {
  if (!is_anonymous_) return;
  merge_cached();
  for (auto hole = holes_by_size_.lower_bound({kTrimmedBytes, 0}); hole != holes_by_size_.end(); ++hole) {
    const size_t start = round_up(hole->second, kTrimmedBytes);
    const size_t end = (size_t{hole->second} + hole->first) / kTrimmedBytes * kTrimmedBytes;
    if (start < end) madvise(base + start, end - start, MADV_DONTNEED);
  }
}

void Arena::reclaim() {
  wait_for_lanes();
  for (const Extent extent : retired_) free(extent);
  retired_.clear();
}

void Arena::free(Extent extent) {
  if (extent.size > kMaxCachedSize) return merge(extent);
  if (cached_.size() <= extent.size / kUnit) cached_.resize(extent.size / kUnit + 1);
  cached_[extent.size / kUnit].push_back(extent.at);
  cached_bytes_ += extent.size;
  if (cached_bytes_ > kMaxCachedBytes) merge_cached();
}

void Arena::merge_cached() {
  for (size_t units = 0; units < cached_.size(); ++units) {
    for (const Ref ref : cached_[units]) merge({ref, static_cast<uint32_t>(units * kUnit)});
    cached_[units].clear();
  }
  cached_bytes_ = 0;
}

void Arena::merge(Extent extent) {
  if (const auto after = holes_.find(extent.at + extent.size); after != holes_.end()) {
    extent.size += after->second;
    remove_hole({after->first, after->second});
  }
  if (const auto after = holes_.lower_bound(extent.at); after != holes_.begin()) {
    const Extent before{std::prev(after)->first, std::prev(after)->second};
    if (before.at + before.size == extent.at) {
      extent = {before.at, before.size + extent.size};
      remove_hole(before);
    }
  }
  add_hole(extent);
}

void Arena::add_hole(Extent hole) {
  if (hole.size == 0) return;
  holes_.emplace(hole.at, hole.size);
  holes_by_size_.emplace(hole.size, hole.at);
}

void Arena::remove_hole(Extent hole) {
  holes_.erase(hole.at);
  holes_by_size_.erase({hole.size, hole.at});
}

}  // namespace perch::fib
