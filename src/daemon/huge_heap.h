#pragma once

namespace perch::daemon {

// From now on a heap that is large grows by huge pages, where the kernel gives those on request. A copy of a
// sandbox then takes one page fault for each 2 MB. See journal/an-index-that-gathers.md.
//
// It does nothing in a build without jemalloc.
void grow_heap_by_huge_pages();

}  // namespace perch::daemon
