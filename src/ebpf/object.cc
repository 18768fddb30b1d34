#include "ebpf/object.h"

#include <array>
#include <cstdio>
#include <memory>

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <linux/if_link.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/utsname.h>
#include <unistd.h>

#include "base/check.h"
#include "runtime/system.h"

namespace perch::ebpf {
namespace {

// Of the call to libbpf that is under way. They include the verifier's whole log.
thread_local std::string warnings;

int keep_warning(libbpf_print_level level, const char* format, va_list values) {
  char* text = nullptr;
  if (level != LIBBPF_WARN || vasprintf(&text, format, values) < 0) return 0;
  warnings += std::unique_ptr<char, decltype(&free)>(text, free).get();
  return 0;
}

// The verifier gives its reason last, before its statistics. Otherwise libbpf's first warning has the cause.
std::string_view cause_in(std::string_view log) {
  if (const size_t statistics = log.rfind("\nprocessed "); statistics != std::string_view::npos) {
    log = log.substr(0, statistics);
    return log.substr(log.rfind('\n') + 1);
  }
  return log.substr(0, log.find('\n'));
}

std::string kernel_release() {
  utsname names{};
  uname(&names);
  return names.release;
}

bpf_map* find_array(const bpf_object* object, const char* name) {
  bpf_map* array = bpf_object__find_map_by_name(object, name);
  PERCH_CHECK(array != nullptr);
  return array;
}

}  // namespace

// Returning a pointer takes CAP_PERFMON, as our programs' pointer arithmetic does.
Result<> Object::check_permitted() {
  const std::array<bpf_insn, 2> program{
      {{.code = BPF_ALU64 | BPF_MOV | BPF_X, .dst_reg = BPF_REG_0, .src_reg = BPF_REG_1},
       {.code = BPF_JMP | BPF_EXIT}}};
  if (runtime::Descriptor(
          bpf_prog_load(BPF_PROG_TYPE_XDP, nullptr, "", program.data(), program.size(), nullptr)))
    return Ok{};
  if (errno == EPERM || errno == EACCES)
    return fail("the process lacks CAP_BPF, CAP_NET_ADMIN or CAP_PERFMON");
  return runtime::system_failure("the kernel takes no BPF programs");
}

Object::Object(Bytes elf) {
  libbpf_set_print(keep_warning);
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
  warnings.clear();
  if (bpf_object__load(object_) != 0) {
    const std::string log = std::exchange(warnings, {});
    spdlog::debug("event=bpf_refused log=\n{}", log);
    return fail("Linux {} refuses the program: {}", kernel_release(), cause_in(log));
  }
  program_ = bpf_program__fd(wanted);
  return Ok{};
}

MutableBytes Object::map_array(const char* name, MutableBytes room) {
  const bpf_map* array = find_array(object_, name);
  const size_t bytes = size_t{bpf_map__value_size(array)} * bpf_map__max_entries(array);
  PERCH_CHECK(room.empty() || room.size() >= bytes);
  void* memory = mmap(room.data(), bytes, PROT_READ | PROT_WRITE, MAP_SHARED | (room.empty() ? 0 : MAP_FIXED),
                      bpf_map__fd(array), 0);
  PERCH_CHECK(memory != MAP_FAILED);  // as with any other allocation
  return mappings_.emplace_back(static_cast<uint8_t*>(memory), std::max(bytes, room.size())).first(bytes);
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
