#pragma once

// Ships a table as it lies in memory: trie nodes and pool pages are copied whole, ids and reference counts
// included, so the receiver inserts nothing into the trie and derives nothing.
//
// It is this design at its best. The table must stand still, nothing is validated, both sides must be the
// same build, and only what an IPv4 table with one path a prefix needs is sent.

#include "base/archive.h"
#include "routing/state.h"

namespace perch::experiments {

using Ipv4Trie = routing::Trie<uint32_t>;

inline Bytes memory_of(const void* start, size_t size) { return {static_cast<const uint8_t*>(start), size}; }

inline void ship_subtree(Ipv4Trie::Link link, Saver& out) {
  out(link & Ipv4Trie::kSizeBits, link >> Ipv4Trie::kSpreadShift);
  if (!Ipv4Trie::is_node(link)) {
    const auto bucket = Ipv4Trie::as_bucket(link);
    return out(memory_of(bucket.data(), bucket.size_bytes()));
  }
  Ipv4Trie::Node* node = Ipv4Trie::as_node(link);
  out(memory_of(node, sizeof(*node) + 8 * node->size()));
  for (size_t i = 0; i < node->children.count(); ++i) ship_subtree(node->cells()[i], out);
}

inline Ipv4Trie::Link land_subtree(Loader& in) {
  const auto leaves = in.get<size_t>();
  const auto spread = in.get<size_t>();
  const auto bytes = in.get<Bytes>();
  const size_t room = leaves > 0 ? Ipv4Trie::bucket_bytes(leaves)
                                 : Ipv4Trie::node_bytes((bytes.size() - sizeof(Ipv4Trie::Node)) / 8);
  const auto link =
      reinterpret_cast<Ipv4Trie::Link>(std::memcpy(std::malloc(room), bytes.data(), bytes.size()));
  for (size_t i = 0; leaves == 0 && i < Ipv4Trie::as_node(link)->children.count(); ++i) {
    Ipv4Trie::as_node(link)->cells()[i] = land_subtree(in);
  }
  return link | leaves | spread << Ipv4Trie::kSpreadShift;
}

template <class Id, class T>
void ship_pool(const routing::Pool<Id, T>& pool, Saver& out) {
  out(pool.pages_.size(), pool.size_, pool.last_serial_);
  for (const auto& page : pool.pages_) {
    out(page.slots.size(), page.live, page.first_free);
    if constexpr (std::is_trivially_copyable_v<T>) {
      out(memory_of(page.slots.data(), page.slots.size() * sizeof(page.slots[0])));
    } else {
      for (const auto& slot : page.slots) {
        out(slot.references, slot.serial);
        if constexpr (std::same_as<T, routing::PackedAttributes>) out(slot.value.bytes());
        if constexpr (std::same_as<T, routing::Hops>) out(slot.value);
      }
    }
  }
}

// Hashes are seeded for each process, so the index is the one part that has to be built anew.
template <class Id, class T>
void index_pool(routing::Pool<Id, T>& pool) {
  if (pool.size_ < pool.kIndexFrom) return;
  pool.reshard(pool.size_ >= pool.kShardFrom ? pool.kShards : 1);
  for (auto& shard : pool.shards_) shard.reserve(pool.size_ / pool.shards_.size());
  for (uint32_t page = 0; page < pool.pages_.size(); ++page) {
    for (uint32_t place = 0; const auto& slot : pool.pages_[page].slots) {
      const Id id{page * pool.kPageSize + ++place};
      const uint32_t hash = pool.hash_of(slot.value);
      if (slot.references > 0) pool.shard(hash).insert({hash, id});
    }
  }
}

template <class Id, class T>
void land_pool(routing::Pool<Id, T>& pool, Loader& in) {
  pool.pages_.resize(in.get<size_t>());
  in(pool.size_, pool.last_serial_);
  for (auto& page : pool.pages_) {
    page.slots.resize(in.get<size_t>());
    in(page.live, page.first_free);
    if constexpr (std::is_trivially_copyable_v<T>) {
      const auto bytes = in.get<Bytes>();
      std::memcpy(static_cast<void*>(page.slots.data()), bytes.data(), bytes.size());
    } else {
      for (auto& slot : page.slots) {
        in(slot.references, slot.serial);
        if constexpr (std::same_as<T, routing::PackedAttributes>) slot.value = T(in.get<Bytes>());
        if constexpr (std::same_as<T, routing::Hops>) in(slot.value);
      }
    }
  }
  index_pool(pool);
}

inline void ship(const routing::Table& table, Buffer& image) {
  routing::TableState& state = *table.state_;
  Saver out(image);
  state.save(out);
  out(state.routes, state.entries.ipv4_.size_);
  ship_subtree(state.entries.ipv4_.root_, out);
  std::apply([&](const auto&... pool) { (ship_pool(pool, out), ...); }, state.paths.pools_);
}

inline routing::Table land(Bytes image) {
  routing::Table table;
  routing::TableState& state = *table.state_;
  Loader in(image);
  state.load(in);
  in(state.routes, state.entries.ipv4_.size_);
  state.entries.ipv4_.root_ = land_subtree(in);
  std::apply([&](auto&... pool) { (land_pool(pool, in), ...); }, state.paths.pools_);
  return table;
}

}  // namespace perch::experiments
