#pragma once

namespace perch {

// Starts to fetch a cache line; the address need not be valid. g++ takes a function that does nothing but
// __builtin_prefetch() for one without effect and drops calls to it, which the empty asm prevents.
inline void prefetch_line(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");
}

// For an object of one line at most, which may lie across two.
template <class T>
void prefetch_object(const T& object) {
  static_assert(sizeof(T) <= 64);
  prefetch_line(&object);
  prefetch_line(reinterpret_cast<const char*>(&object) + sizeof(T) - 1);
}

inline void prefetch_between(const void* first, const void* last) {
  for (const char* at = static_cast<const char*>(first); at < last; at += 64) prefetch_line(at);
  prefetch_line(last);
}

}  // namespace perch
