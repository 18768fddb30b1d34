#pragma once

#include <map>

#include "wire/bundle_parts.h"

namespace perch::sim {

// Calls `visit` with the header and each record of a datagram that a node has sent on the fabric.
void for_each_record(Bytes datagram, auto visit) {
  Reader in(datagram);
  const wire::FabricHeader header = wire::read_fabric_header(in).value();
  while (header.has_records() && wire::has_entries(in)) visit(header, wire::read_record(in).value());
}

// The same, for an observer that must not miss the records of a bundle that crosses in parts.
class BundleReader {
 public:
  void for_each_record(Bytes datagram, auto visit) {
    Reader in(datagram);
    wire::FabricHeader header = wire::read_fabric_header(in).value();
    if (header.kind != wire::BundleKind::part) return sim::for_each_record(datagram, visit);
    const auto whole = parts_.try_emplace({header.from, header.to}, SIZE_MAX).first->second.add(in.rest());
    if (!whole) return;
    header.kind = whole->kind;
    for (in = Reader(whole->body); header.has_records() && wire::has_entries(in);)
      visit(header, wire::read_record(in).value());
  }

 private:
  std::map<std::pair<Incarnation, Incarnation>, wire::Reassembly> parts_;
};

}  // namespace perch::sim
