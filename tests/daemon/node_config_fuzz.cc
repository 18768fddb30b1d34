#include "daemon/node_config.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using perch::daemon::Role;
  const std::string text(perch::text_of({data, size}));
  for (const Role role : {Role::io, Role::controller})
    (void)perch::daemon::parse_node_config(text, "node.yaml", role);
  return 0;
}
