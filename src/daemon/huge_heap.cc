#include "daemon/huge_heap.h"

#include <atomic>
#include <cstdint>

#include <jemalloc/jemalloc.h>
#include <sys/mman.h>

#pragma weak mallctl

namespace perch::daemon {
namespace {

constexpr uintptr_t kHugePageBytes = 2 << 20;
constexpr size_t kInSmallPages = 32 << 20;

extent_hooks_t* usual = nullptr;
extent_hooks_t ours;
std::atomic<size_t> mapped_bytes;

uintptr_t round_down(uintptr_t address) { return address & ~(kHugePageBytes - 1); }
uintptr_t round_up(uintptr_t address) { return round_down(address + kHugePageBytes - 1); }

void advise(uintptr_t from, uintptr_t to, int advice) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  if (from < to) madvise(reinterpret_cast<void*>(from), to - from, advice);
}

void* map(extent_hooks_t* /*hooks*/, void* wanted, size_t size, size_t alignment, bool* zero, bool* commit,
          unsigned arena) {
  void* const block = usual->alloc(usual, wanted, size, alignment, zero, commit, arena);
  const auto from = reinterpret_cast<uintptr_t>(block);
  if (block != nullptr && mapped_bytes.fetch_add(size) >= kInSmallPages)
    advise(round_up(from), round_down(from + size), MADV_HUGEPAGE);
  return block;
}

// The kernel would in time fill up each huge page of which a part is left, and the heap would never shrink.
bool give_back(extent_hooks_t* /*hooks*/, void* block, size_t size, size_t offset, size_t length,
               unsigned arena) {
  const uintptr_t from = reinterpret_cast<uintptr_t>(block) + offset;
  if (mapped_bytes > kInSmallPages) {
    advise(round_down(from), round_up(from), MADV_NOHUGEPAGE);
    advise(round_down(from + length), round_up(from + length), MADV_NOHUGEPAGE);
  }
  return usual->purge_forced(usual, block, size, offset, length, arena);
}

}  // namespace

void grow_heap_by_huge_pages() {
  constexpr const char* kHooks = "arena.0.extent_hooks";
  size_t size = sizeof(extent_hooks_t*);
  if (mallctl == nullptr || usual != nullptr ||
      mallctl(kHooks, static_cast<void*>(&usual), &size, nullptr, 0) != 0)
    return;
  ours = *usual;
  ours.alloc = map;
  ours.purge_forced = give_back;
  extent_hooks_t* hooks = &ours;
  mallctl(kHooks, nullptr, nullptr, static_cast<void*>(&hooks), size);
}

}  // namespace perch::daemon
