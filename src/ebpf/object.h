#pragma once

// One compiled *.bpf.cc, through libbpf: open it, size its arrays, load one program, and map the arrays.

#include <cstring>
#include <span>
#include <vector>

#include "base/address.h"
#include "base/result.h"
#include "runtime/descriptor.h"

struct bpf_object;

namespace perch::ebpf {

class Object {
 public:
  // Whether this process may load network programs.
  static Result<> check_permitted();
  static bool is_permitted() { return static_cast<bool>(check_permitted()); }

  // `elf` is built into this program, so a name that it lacks is a bug. It must last until load().
  explicit Object(Bytes elf);
  Object(const Object&) = delete;
  Object& operator=(const Object&) = delete;
  ~Object();

  // For each PERCH_SHARED_ARRAY, before load(). An element's size is a multiple of 8.
  void size_array(const char* name, size_t element_bytes, size_t elements = 1);

  // The kernel takes the memory of all arrays now, zeroed. An error has the verifier's or libbpf's own words.
  Result<> load(const char* program);
  [[nodiscard]] int program() const { return program_; }

  // The memory is valid for as long as this object.
  // With `room`, which is a mapping that it takes over, the array replaces the start of that.
  MutableBytes map_array(const char* name, MutableBytes room = {});
  template <class T>
  std::span<T> map_array_of(const char* name) {
    const MutableBytes memory = map_array(name);
    return {reinterpret_cast<T*>(memory.data()), memory.size() / sizeof(T)};
  }

  // In the device's driver. Fails if the device has a program already. The program is detached when the
  // descriptor is closed, so also when the process dies.
  [[nodiscard]] Result<runtime::Descriptor> attach_xdp(int device) const;

 private:
  bpf_object* object_;
  int program_ = -1;
  std::vector<MutableBytes> mappings_;
};

// For UdpEnd::mac.
inline uint64_t as_word(const MacAddress& mac) {
  uint64_t word = 0;
  std::memcpy(&word, mac.octets.data(), mac.octets.size());
  return word;
}

// libbpf wants its option structs zeroed, padding too, and sized.
template <class Options>
void clear_options(Options& options) {
  std::memset(&options, 0, sizeof options);
  options.sz = sizeof options;
}

}  // namespace perch::ebpf
