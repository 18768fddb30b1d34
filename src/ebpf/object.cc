#include "ebpf/object.h"

#include <array>
#include <cstdio>

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <linux/if_link.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include "base/check.h"
#include "runtime/system.h"

namespace perch::ebpf {
namespace {

// libbpf's warnings include the verifier's whole log. The errors that we return say enough for an operator.
int print_when_debugging(libbpf_print_level level, const char* format, va_list values) {
  return level == LIBBPF_WARN && spdlog::should_log(spdlog::level::debug) ? vfprintf(stderr, format, values)
                                                                          : 0;
}

bpf_map* find_array(const bpf_object* object, const char* name) {
  bpf_map* array = bpf_object__find_map_by_name(object, name);
  PERCH_CHECK(array != nullptr);
  return array;
}

}  // namespace

// Returning a pointer takes CAP_PERFMON, as our programs' pointer arithmetic does.
bool Object::is_permitted() {
  const std::array<bpf_insn, 2> program{
      {{.code = BPF_ALU64 | BPF_MOV | BPF_X, .dst_reg = BPF_REG_0, .src_reg = BPF_REG_1},
       {.code = BPF_JMP | BPF_EXIT}}};
  return static_cast<bool>(runtime::Descriptor(
      bpf_prog_load(BPF_PROG_TYPE_XDP, nullptr, "", program.data(), program.size(), nullptr)));
}

Object::Object(Bytes elf) {
  libbpf_set_print(print_when_debugging);
  object_ = bpf_object__open_mem(elf.data(), elf.size(), nullptr);
  PERCH_CHECK(object_ != nullptr);
}

Object::~Object() {
  for (const MutableBytes mapping : mappings_) munmap(mapping.data(), mapping.size());
  bpf_object__close(object_);
}

void Object::size_array(const char* name, size_t element_bytes, size_t elements) {
  PERCH_CHECK(element_bytes % 8 == 0);
  bpf_map* array = find_array(object_, name);
  bpf_map__set_value_size(array, element_bytes);
  bpf_map__set_max_entries(array, elements);
}

Result<> Object::load(const char* program) {
  const bpf_program* wanted = bpf_object__find_program_by_name(object_, program);
  PERCH_CHECK(wanted != nullptr);
  for (bpf_program* each = nullptr; (each = bpf_object__next_program(object_, each)) != nullptr;)
    bpf_program__set_autoload(each, each == wanted);
  if (bpf_object__load(object_) != 0) return runtime::system_failure("the kernel refuses the program");
  program_ = bpf_program__fd(wanted);
  return Ok{};
}

MutableBytes Object::map_array(const char* name) {
  const bpf_map* array = find_array(object_, name);
  const size_t bytes = size_t{bpf_map__value_size(array)} * bpf_map__max_entries(array);
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, bpf_map__fd(array), 0);
  PERCH_CHECK(memory != MAP_FAILED);  // as with any other allocation
  return mappings_.emplace_back(static_cast<uint8_t*>(memory), bytes);
}

Result<runtime::Descriptor> Object::attach_xdp(int device) const {
  bpf_link_create_opts options;
  clear_options(options);
  options.flags = XDP_FLAGS_DRV_MODE;  // generic XDP is slower than tc
  runtime::Descriptor link(bpf_link_create(program_, device, BPF_XDP, &options));
  if (link) return link;
  if (errno == EBUSY || errno == EEXIST) return fail("it has another XDP program");
  return runtime::system_failure("its driver refuses XDP");
}

}  // namespace perch::ebpf
