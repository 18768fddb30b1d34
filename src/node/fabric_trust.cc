// The part of the Fabric that decides whom to believe.

#include "node/fabric.h"
#include "wire/ip.h"

namespace perch::node {

using wire::BundleKind;

void Fabric::vouch(Incarnation process, Endpoint at) {
  if (!vouched_.try_emplace(process, at.address).second) return;
  const auto found = links_.find(process);
  if (found == links_.end() || found->second->peer_.endpoint.address == at.address) return;

  // Another node spoke as this process before we knew better. Nothing that it said may stick.
  Link& link = *found->second;
  end_probe(link);
  link = {};
  link.peer_ = {.incarnation = process, .endpoint = at};
  link.used_at_ = network_.now();
}

bool Fabric::may_be(Incarnation process, Ipv4Address at) const {
  const auto found = vouched_.find(process);
  return found == vouched_.end() || found->second == at;
}

void Fabric::transmit(std::span<const Datagram> datagrams) {
  const Time now = network_.now();
  for (const Datagram& datagram : datagrams) {
    std::vector<Buffer> parts = split_if_too_long(datagram.bytes);
    if (parts.empty()) seal(now, datagram.peer, batcher_.writable(datagram));
    for (Buffer& part : parts) seal(now, datagram.peer, parts_.emplace_back(std::move(part)));
  }
  if (!sealed_.empty()) network_.send(runtime::Socket::fabric, sealed_);
  sealed_.clear();
  parts_.clear();
}

void Fabric::seal(Time now, Endpoint to, MutableBytes datagram) {
  if (seals_ && !seals_->seal(now, to, datagram)) return introduce(now, to, BundleKind::hello);
  if (!seals_) {
    Reader in(datagram);
    const auto link = links_.find(wire::read_fabric_header(in).value().to);
    if (link != links_.end())
      store_be(&datagram[wire::FabricHeader::kSequenceAt], link->second->loss_.sent += 2);
  }
  // Records must stay in order, signals among frames too, so only a bare heartbeat may take a faster queue.
  const bool is_heartbeat = datagram.size() == wire::FabricHeader::kBytes;
  const auto link = writing_.find(to);
  const bool is_hurried = link == writing_.end() || link->second->is_hurried_;
  const int traffic_class =
      (is_heartbeat ? wire::kNetworkControl : 0) | (is_hurried ? 0 : runtime::kUnhurried);
  sealed_.push_back({to, datagram, static_cast<uint8_t>(traffic_class)});
}

void Fabric::introduce(Time now, Endpoint to, BundleKind kind) {
  if (!seals_->may_introduce(now, to.address)) return;
  Buffer bytes(wire::FabricHeader::kBytes);
  Writer out(bytes);
  wire::write(out, wire::FabricHeader{kind});
  append(bytes, seals_->certificate());
  const Datagram datagram{to, bytes};
  network_.send(runtime::Socket::fabric, {&datagram, 1});
}

std::optional<security::NodeRole> Fabric::authenticate(Time now, const Datagram& datagram,
                                                       const wire::FabricHeader& header) {
  const Ipv4Address from = datagram.peer.address;
  if (header.kind == BundleKind::hello || header.kind == BundleKind::hello_back) {
    const auto met = seals_->meet(now, from, datagram.bytes.subspan(wire::FabricHeader::kBytes));
    if (!met) reject(met.error());
    if (met && header.kind == BundleKind::hello) introduce(now, datagram.peer, BundleKind::hello_back);
    return std::nullopt;
  }
  const auto role = may_be(header.from, from) ? seals_->open(now, datagram.peer, header, datagram.bytes)
                                              : Rejection::impostor;
  if (role) return *role;
  reject(role.error());
  // One of us may have restarted, or have a new certificate.
  if (role.error() == Rejection::unknown_sender || role.error() == Rejection::bad_seal)
    introduce(now, datagram.peer, BundleKind::hello);
  return std::nullopt;
}

}  // namespace perch::node
