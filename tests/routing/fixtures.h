#pragma once

#include <map>

#include "base/archive.h"
#include "routing/copy.h"

namespace perch::routing::testing {

inline Prefix prefix(std::string_view text) { return Prefix::parse(text).value(); }
inline IpAddress address(std::string_view text) { return IpAddress::parse(text).value(); }

// The `number`th /24.
inline Prefix slash24(uint32_t number) { return {IpAddress::from(Ipv4Address{(number + 0x10000) << 8}), 24}; }

inline Attributes through(std::initializer_list<Asn> asns) {
  return {.as_path = {{AsSegment{.asns = asns}}}};
}

inline ExportView view_of(Policy policy) { return {.families = {true, true}, .policy = std::move(policy)}; }

inline Policy policy_of(std::vector<config::Term> terms) { return Policy({.terms = std::move(terms)}); }

// Stands in for BGP: like it, it refuses some routes and hides some differences.
inline void render(const Rewrite& rewrite, const Offer& offer, Buffer& out) {
  Attributes& attributes = offer.attributes;
  if (rewrite.internal ? offer.learned_by == Protocol::ibgp : attributes.has(kNoExport)) return;
  if (!rewrite.internal) attributes.local_pref = attributes.med = std::nullopt;
  attributes.apply(offer.edit);
  if (rewrite.asn != 0) attributes.as_path.prepend(rewrite.asn);
  Saver{out}(offer.family, attributes);
}

inline void finish_work(Table& table) {
  while (table.has_work()) table.work();
}

// What a peer has been sent.
struct AdjRibOut {
  std::map<Prefix, Buffer> routes;
  size_t batches = 0;
  size_t announced = 0;
  size_t withdrawn = 0;

  void take(const Batch& batch) {
    ++batches;
    (batch.attributes.empty() ? withdrawn : announced) += batch.count;
    batch.for_each_prefix([&](const Prefix& prefix) {
      if (batch.attributes.empty()) {
        routes.erase(prefix);
      } else {
        routes[prefix] = copy_of(batch.attributes);
      }
    });
  }

  void pull(Table& table, PeerId peer, size_t limit) {
    table.pull(peer, limit, render, [this](const Batch& batch) { take(batch); });
  }

  void catch_up(Table& table, PeerId peer) {
    while (table.has_updates(peer)) pull(table, peer, 1000);
  }
};

// Empty if the receiver refuses it.
inline std::optional<Table> copy_at_once(Table& table) {
  TableSender sender(table);
  TableReceiver receiver;
  for (;;) {
    Buffer chunk;
    const bool last = sender.next(16 * 1024, chunk);
    auto result = receiver.add(chunk);
    if (!result) return std::nullopt;
    if (last) return std::move(*result);
  }
}

}  // namespace perch::routing::testing
