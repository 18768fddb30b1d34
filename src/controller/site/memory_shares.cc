#include "controller/site/memory_shares.h"

#include "base/host_memory.h"

namespace perch::controller {
namespace {

struct PoolUsers {
  uint64_t hosts = 0;
  uint64_t configured_hosts = 0;
  uint64_t configured_bytes = 0;

  // An operator who has given away the whole pool overcommits on purpose, and does not mean to starve a host.
  [[nodiscard]] uint64_t share_of(uint64_t pool_bytes) const {
    if (configured_bytes >= pool_bytes) return pool_bytes / hosts;
    return (pool_bytes - configured_bytes) / (hosts - configured_hosts);
  }
};

}  // namespace

void divide_memory(Fleet& fleet) {
  std::map<uint64_t, PoolUsers> pools;
  for (const auto& [name, node] : fleet.nodes()) {
    for (const proto::HostMemory::Pool& pool : node.memory.pools()) {
      PoolUsers& users = pools[pool.id()];
      ++users.hosts;
      users.configured_hosts += node.memory.configured_bytes() != 0 ? 1 : 0;
      users.configured_bytes += node.memory.configured_bytes();
    }
  }
  for (auto& [name, node] : fleet.nodes()) {
    node.memory_share.reset();
    if (node.memory.configured_bytes() != 0) continue;
    for (const proto::HostMemory::Pool& pool : node.memory.pools())
      node.memory_share =
          std::min(node.memory_share.value_or(UINT64_MAX), pools.at(pool.id()).share_of(pool.bytes()));
    if (node.memory_share) node.record.memory_bytes = room_for_sandboxes(*node.memory_share);
  }
}

}  // namespace perch::controller
