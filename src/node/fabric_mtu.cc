// The part of the Fabric that keeps its datagrams within what each path carries.
//
// A link starts at kBaseDatagramBytes and probes for `bundle_bytes`, which takes one round trip on a sound
// path. A bundle that is longer than the link's limit, because one record is, leaves in parts. Each
// acknowledgement of a probe also carries its sender's SwitchMtus, so a host has its gate's within a round
// trip of meeting it, and again every few seconds.

#include <spdlog/spdlog.h>

#include "node/fabric.h"

namespace perch::node {

using wire::BundleKind;
using wire::FabricHeader;

FabricHeader Fabric::header_for(const Link& to, BundleKind kind) const {
  return {kind, self_, to.incarnation(), network_.now(), to.stamp_};
}

void Fabric::probe_mtu(Time now, Link& link) {
  PathMtu& mtu = link.mtu_;
  if (!mtu.search)
    mtu.search.emplace(std::min(batcher_.bundle_bytes(), wire::kBaseDatagramBytes), batcher_.bundle_bytes());
  // A probe leaves at once, so a bundle with the same stamp has left after it.
  const bool is_overtaken = link.echo_ >= mtu.probed_at && now >= mtu.probed_at + MtuSearch::kProbeGap;
  if (link.liveness_ != ownership::Liveness::up || !is_overtaken) return;
  const std::optional<size_t> size = mtu.search->next_probe(now, link.loss_.grade != Grade::clean);
  follow_mtu_search(link);
  if (!size) return;

  mtu.probed_at = network_.now();
  Buffer probe(*size);
  Writer out(probe);
  wire::write(out, header_for(link, BundleKind::mtu_probe));
  if (!seals_ || seals_->seal(now, link.peer_.endpoint, probe))
    network_.send_unfragmented(runtime::Socket::fabric, {link.peer_.endpoint, probe});
}

void Fabric::follow_mtu_search(Link& link) {
  PathMtu& mtu = link.mtu_;
  mtu.datagram_bytes = std::max(mtu.search->passes().value_or(0), wire::kBaseDatagramBytes);
  if (mtu.search->is_searching() || mtu.is_too_small == mtu.search->falls_short()) return;
  mtu.is_too_small = mtu.search->falls_short();
  spdlog::warn("event=path_mtu peer={} datagram_bytes={} bundle_bytes={}", link.peer_.endpoint.address,
               mtu.datagram_bytes, batcher_.bundle_bytes());
}

void Fabric::acknowledge_probe(const Link& to, size_t size) {
  const size_t bytes = FabricHeader::kBytes + sizeof(uint16_t) + switch_mtus_.encoded_bytes();
  Writer out(batcher_.add_datagram(to.peer_.endpoint, bytes));
  wire::write(out, header_for(to, BundleKind::mtu_ack));
  out.u16(static_cast<uint16_t>(size));
  switch_mtus_.write(out);
}

void Fabric::set_switch_mtus(const wire::SwitchMtus& mtus) {
  if (mtus == switch_mtus_) return;
  switch_mtus_ = mtus;
  for (const auto& [incarnation, link] : links_) {
    if (link->liveness_ == ownership::Liveness::up) acknowledge_probe(*link, 0);
  }
}

// Returns whether `header` and `body` are now those of a bundle with records.
bool Fabric::unwrap(Link& from, FabricHeader& header, Reader& body) {
  if (header.kind == BundleKind::part) {
    auto whole = from.mtu_.parts.add(body.rest());
    if (!whole) return false;
    header.kind = whole->kind;
    reassembled_ = std::move(whole->body);
    body = Reader(reassembled_);
  }
  if (header.kind == BundleKind::mtu_probe) acknowledge_probe(from, FabricHeader::kBytes + body.remaining());
  if (header.kind == BundleKind::mtu_ack) on_probe_acknowledged(from, body);
  return header.has_records();
}

void Fabric::on_probe_acknowledged(Link& from, Reader body) {
  const size_t size = body.u16();
  from.mtu_.to_switches = wire::SwitchMtus::read(body);
  if (!from.mtu_.search) return;
  from.mtu_.search->on_acknowledged(size);
  follow_mtu_search(from);
}

// Nothing if the datagram may leave as it is.
std::vector<Buffer> Fabric::split_if_too_long(Bytes datagram) {
  if (datagram.size() <= wire::kBaseDatagramBytes) return {};
  Reader in(datagram);
  const FabricHeader header = wire::read_fabric_header(in).value();
  const Link* link = find(header.to);
  const size_t limit = link != nullptr ? link->mtu_.datagram_bytes : wire::kBaseDatagramBytes;
  if (datagram.size() <= limit) return {};
  return wire::split_bundle(header, in.rest(), ++bundles_split_, limit);
}

void Fabric::report_mtus(proto::PeerMtus& report) const {
  for (const auto& [incarnation, link] : links_) {
    if (!link->mtu_.is_too_small || link->liveness_ >= ownership::Liveness::down) continue;
    proto::PeerMtus::Entry& entry = *report.add_entries();
    entry.set_incarnation(raw(incarnation));
    entry.set_datagram_bytes(static_cast<uint32_t>(link->mtu_.datagram_bytes));
  }
}

}  // namespace perch::node
