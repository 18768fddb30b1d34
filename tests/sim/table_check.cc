#include "table_check.h"

#include "base/archive.h"
#include "fib/stream.h"
#include "kernel.h"
#include "ownership/timing.h"
#include "wire/arp.h"
#include "wire/bfd.h"
#include "wire/ip_frame.h"
#include "wire/mpls.h"

namespace perch::sim {
namespace {

// Promise 4, whatever the product's own timers are.
constexpr Duration kRoutesDeadline = 120s;

// A gate answers and asks for an absent owner, under the same lease. It may not announce.
bool is_arp_for_owner(const auto& ethernet) {
  const auto arp = ethernet.type == wire::EtherType::arp ? wire::parse_arp(ethernet.payload) : std::nullopt;
  if (!arp || arp->sender_mac != ethernet.source) return false;
  return arp->operation == wire::ArpOperation::reply ? !ethernet.destination.is_multicast()
                                                     : arp->sender != arp->target;
}

// It may also have the routers wait for up to 3 s.
bool is_bfd_grace(const wire::IpPacket& packet) {
  const auto bfd = wire::parse_bfd(packet);
  return bfd && bfd->state == wire::BfdState::up && !bfd->final &&
         bfd->multiplier * (bfd->desired_tx_us * 1us) <= 3s;
}

}  // namespace

TableCheck::Gate& TableCheck::at(Customer& customer, const Machine& gate) {
  Gate& known = customer.gates[gate.address()];
  if (known.boot != gate.boots()) known = {.boot = gate.boots()};
  return known;
}

bool TableCheck::forwards(const Machine& gate, const Customer& customer) {
  return customer.mac && gate.kernel() != nullptr && gate.kernel()->may_forward(gate.clock(), *customer.mac);
}

void TableCheck::complain(const Machine& gate, CustomerId id, std::string_view when) {
  complain_(fmt::format("customer {}: {} forwarded by its table {}", raw(id), gate.name(), when));
}

// Within a round a gate may have started a term of which it has yet to send word, so this waits for the next.
void TableCheck::on_activity(const Machine& gate, bool is_reading) {
  machines_.emplace(gate.address(), &gate);
  if (gate.true_time() == checked_at_) return;
  checked_at_ = gate.true_time();
  if (!is_reading) return;
  for (auto& [id, customer] : customers_) {
    for (const auto& [address, machine] : machines_) {
      if (forwards(*machine, customer)) check_forwarder(*machine, id, customer);
      Gate& known = at(customer, *machine);
      if (const auto sent = std::exchange(known.own_bfd, std::nullopt);
          sent && (sent->first > known.term || sent->second > known.fenced_at))
        complain_(fmt::format("customer {}: {} sent BFD after its term", raw(id), machine->name()));
    }
  }
}

void TableCheck::check_forwarder(const Machine& gate, CustomerId id, Customer& customer) {
  const Gate& known = at(customer, gate);
  check_that_alone(gate, id, customer);
  if (known.term < customer.term)
    complain(gate, id, fmt::format("after another gate had started term {}", raw(customer.term)));
  if (gate.true_time() >= known.fenced_at) complain(gate, id, "after it had left its term");
  check_deadline(gate, id, known);
}

// Its term is checked with the next round, in on_activity().
void TableCheck::check_bfd_sender(const Machine& gate, CustomerId id, Customer& customer) {
  Gate& known = at(customer, gate);
  known.own_bfd = {customer.term, gate.true_time()};
  for (const auto& [address, other] : machines_) {
    if (other != &gate && other->kernel() != nullptr &&
        other->kernel()->has_lease(other->clock(), *customer.mac))
      complain_(
          fmt::format("customer {}: {} sent BFD while {} had a lease", raw(id), gate.name(), other->name()));
  }
  check_deadline(gate, id, known);
}

void TableCheck::check_deadline(const Machine& gate, CustomerId id, const Gate& known) {
  const Time now = gate.true_time();
  const auto heard = heard_at_.find({&gate, known.owner});
  if (heard != heard_at_.end() && now - heard->second > kRoutesDeadline)
    complain(gate, id, "after the routes' deadline");
}

void TableCheck::check_that_alone(const Machine& gate, CustomerId id, const Customer& customer) {
  for (const auto& [address, other] : machines_) {
    if (other != &gate && forwards(*other, customer))
      complain(gate, id, fmt::format("while {} did", other->name()));
  }
}

void TableCheck::on_received(const Machine& gate, Incarnation from, const wire::Record& record) {
  if (record.header.kind != wire::RecordKind::table) return;
  const auto message = load<fib::Message>(record.payload).value();
  const auto* bfd = std::get_if<fib::BfdMessage>(&message.body);
  if (const auto* changes = bfd != nullptr ? std::get_if<fib::BfdChanges>(&bfd->body) : nullptr) {
    std::vector<wire::BfdPacket>& packets = at(customers_[record.header.customer], gate).published_bfd;
    for (const fib::BfdEntry& entry : changes->sessions) {
      if (std::ranges::count(packets, entry.said) == 0) packets.push_back(entry.said);
    }
  }
  const auto* chunk = std::get_if<fib::Chunk>(&message.body);
  if (chunk == nullptr) return;
  Customer& customer = customers_[record.header.customer];
  Gate& known = at(customer, gate);
  const fib::Version& version = chunk->state.version;
  if (version.complete <= known.received) return;
  known.received = version.complete;
  known.owner = from;
  if (version.newest <= customer.heard && forwards(gate, customer) &&
      !fib::decode(chunk->update).value().routes.empty())
    complain(gate, record.header.customer, "without a route that the peers had heard of");
}

void TableCheck::on_sent(const Machine& gate, const wire::Record& record) {
  if (record.header.kind != wire::RecordKind::signal) return;
  const auto signal = load<ownership::Signal>(record.payload).value();
  Gate& known = at(customers_[record.header.customer], gate);
  if (const auto* serve = std::get_if<ownership::Serve>(&signal);
      serve != nullptr && ownership::term_of(serve->epoch) > known.term) {
    known.term = ownership::term_of(serve->epoch);
    known.fenced_at = kNever;
  }
  if (const auto* ack = std::get_if<ownership::LeaveAck>(&signal); ack != nullptr && ack->term == known.term)
    known.fenced_at = std::min(known.fenced_at, gate.true_time() + ack->lease);
}

void TableCheck::on_let_out(CustomerId id, MacAddress source, Position position) {
  Customer& customer = customers_[id];
  customer.mac = source;
  customer.heard = std::max(customer.heard, position);
  customer.term = std::max(customer.term, ownership::term_of(position.epoch));
}

void TableCheck::on_bfd_let_out(const Machine& gate, CustomerId id, Incarnation host) {
  Gate& known = at(customers_[id], gate);
  known.bfd_sender = host;
  known.bfd_sent_at = gate.true_time();
}

bool TableCheck::may_give_grace(const Machine& gate, Customer& customer) {
  const Gate& known = at(customer, gate);
  const Time now = gate.true_time();
  if (known.bfd_sender == Incarnation{} || now > known.bfd_sent_at + ownership::with_clock_margin(3s))
    return false;
  return forwards(gate, customer);
}

bool TableCheck::may_run_bfd(const Machine& gate, Customer& customer, wire::BfdPacket packet) {
  const auto is_as_published = [&](wire::BfdPacket said) {
    if (packet.final) said = wire::as_final(said);
    if (packet.multiplier * (packet.desired_tx_us * 1us) <= 3s)
      said.multiplier = std::max(said.multiplier, packet.multiplier);
    return said == packet;
  };
  return gate.kernel() != nullptr && gate.kernel()->has_lease(gate.clock(), *customer.mac) &&
         std::ranges::any_of(at(customer, gate).published_bfd, is_as_published);
}

bool TableCheck::on_forwarded(const Machine& gate, Bytes frame) {
  const auto ethernet = wire::parse_ethernet(frame);
  const auto packet = ethernet ? wire::parse_ip_or_labelled(*ethernet) : std::nullopt;
  // The load has neither TCP nor BFD, so only a host may send those.
  const bool is_data = packet && packet->protocol != wire::Protocol::tcp && !wire::parse_bfd(*packet);
  if (const auto bfd = packet ? wire::parse_bfd(*packet) : std::nullopt) {
    for (auto& [id, customer] : customers_) {
      if (customer.mac != ethernet->source) continue;
      if (may_run_bfd(gate, customer, *bfd)) {
        check_bfd_sender(gate, id, customer);
        return true;
      }
      if (!is_bfd_grace(*packet) || !may_give_grace(gate, customer)) continue;
      check_forwarder(gate, id, customer);
      return true;
    }
  }
  if (!ethernet || (!is_data && !is_arp_for_owner(*ethernet)) || gate.kernel() == nullptr ||
      !gate.kernel()->has_table(ethernet->source))
    return false;
  for (auto& [id, customer] : customers_) {
    if (customer.mac != ethernet->source) continue;
    check_that_alone(gate, id, customer);
    if (!forwards(gate, customer) && gate.true_time() >= at(customer, gate).fenced_at)
      complain(gate, id, "after it had left its term");
  }
  return true;
}

}  // namespace perch::sim
