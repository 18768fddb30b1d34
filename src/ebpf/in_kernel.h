#pragma once

// For the programs that run in the kernel, in files named *.bpf.cc. libbpf's own headers for them are not
// valid C++, and this is all that is needed of those.

#include <linux/bpf.h>
#include <stdint.h>

#define PERCH_SECTION(name) __attribute__((section(name), used))
#define PERCH_INLINED inline __attribute__((always_inline))

// Declares an array that the process maps. ebpf::Object::size_array() gives it its sizes.
#define PERCH_SHARED_ARRAY(name)       \
  struct name##_array {                \
    int (*type)[BPF_MAP_TYPE_ARRAY];   \
    int (*map_flags)[BPF_F_MMAPABLE];  \
    int (*key_size)[sizeof(uint32_t)]; \
  } name PERCH_SECTION(".maps")

namespace perch::ebpf {

// See bpf-helpers(7).
template <bpf_func_id kId, class... Arguments>
PERCH_INLINED long helper(Arguments... arguments) {
  return reinterpret_cast<long (*)(Arguments...)>(kId)(arguments...);
}

// Null if the array has no such element.
template <class T>
PERCH_INLINED T* element_of(void* array, uint32_t index = 0) {
  return reinterpret_cast<T*>(helper<BPF_FUNC_map_lookup_elem>(array, &index));
}

// Hides a value's origin from the optimiser, so that it keeps a bounds check that the verifier must see.
template <class T>
PERCH_INLINED T opaque(T value) {
  asm volatile("" : "+r"(value));
  return value;
}

// The frame at that offset, or null unless kBytes can be read there.
template <uint32_t kBytes, class Context>
PERCH_INLINED uint8_t* bytes_at(Context* context, uint64_t offset) {
  constexpr uint64_t kFurthest = 0x7fff;  // the verifier follows no pointer that may be past 64 kB
  if (!__builtin_constant_p(offset) && (offset = opaque(offset)) > kFurthest) return nullptr;
  // Loaded in assembly, or clang copies them through 32-bit registers, which the verifier refuses.
  uint8_t* data;
  uint8_t* end;
  asm volatile("%0 = *(u32*)(%1 + %2)" : "=r"(data) : "r"(context), "i"(__builtin_offsetof(Context, data)));
  asm volatile("%0 = *(u32*)(%1 + %2)"
               : "=r"(end)
               : "r"(context), "i"(__builtin_offsetof(Context, data_end)));
  uint8_t* start = opaque(data + offset);
  __builtin_assume(start != nullptr);
  return start + kBytes <= end ? start : nullptr;
}

// For a word that others change meanwhile.
template <class T>
PERCH_INLINED volatile T& shared(T& word) {
  return word;
}

}  // namespace perch::ebpf
