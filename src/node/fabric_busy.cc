// The part of the Fabric that tells a busy process from a dead one.
//
// To replace a process that is only short of CPU moves its load to the next, and adds the work of the move.
// So while a node's thread is late, its deputy (runtime/deputy.h) sends notices that say so. Their receivers
// do not count that time as silence. A gate whose hosts forward still turns to its table. A host does
// nothing at all: if it doubted its gate, it would afterwards send again what the gate has yet to read.
//
// A notice does not prove that its sender hears us. So notices count only for a while after its echo last
// advanced. A customer with BFD may wait less long; see starvation_watch.h.
//
// A gate's deputy also asks for leases; see deputy_lease.h. And a gate withholds its hosts' credit (credit.h)
// by a notice that has its delay in place of a stamp, which release 0.2.1 takes for any other.
//
// A host's deputy also names the customer for whom one call does not end, which excuses nothing. Such a
// notice has a record; see io/handover/crash_watch.h.

#include <atomic>

#include "base/random.h"
#include "node/deputy_lease.h"
#include "node/fabric.h"
#include "wire/ip.h"

namespace perch::node {
namespace {

// A third of the shortest hold time that is in common use.
constexpr Duration kLongestExcuse = 3s;

static_assert(ownership::kDoubtAfter + 2 * runtime::BusyNotices::kInterval <
                  ownership::kFailOverAfterFalseAlarm,
              "one lost notice must start no failover");

// Linux joins datagrams whose headers are alike, and gives them to one socket. So an answer to the deputy
// differs from a heartbeat by an ECN bit.
constexpr uint8_t kClassOfRenewal = wire::kNetworkControl | 2;

// In a socket, after a round's reading. More would bring a segment's round trip near TCP's timeout.
constexpr Duration kLongestWaitWithCredit = 30ms;

}  // namespace

class Notices final : public runtime::BusyNotices {
 public:
  Notices(Incarnation self, uint16_t port, std::vector<NoticeReader> readers,
          std::shared_ptr<std::atomic<uint64_t>> sent, CustomerId (*stuck_on)(),
          std::shared_ptr<DeputyLease> lease)
      : self_(self),
        port_(port),
        readers_(std::move(readers)),
        sent_(std::move(sent)),
        stuck_on_(stuck_on),
        lease_(std::move(lease)) {}

  void write(Time now, absl::FunctionRef<void(const Datagram&)> send) const override {
    write(send, CustomerId{}, lease_ && lease_->asks_at(now) ? now : Time{});
  }

  // A replay does no harm, as a renewal names its end by this process's clock.
  void read(Time now, const Datagram& answer) const override {
    Reader in(answer.bytes);
    const auto header = wire::read_fabric_header(in);
    if (!lease_ || !header || header->kind != wire::BundleKind::renewal || header->to != self_ || !in.empty())
      return;
    const auto from = std::ranges::find(readers_, header->from, &NoticeReader::incarnation);
    if (from == readers_.end() || from->endpoint != answer.peer) return;
    if (from->key &&
        !Seals::is_sealed(from->key->in, answer.peer.port, port_, header->sequence, answer.bytes))
      return;
    lease_->renew(header->from,
                  {header->lease.generation, std::min(header->lease.until, now + ownership::kLongestLease)});
  }

  void write_if_stuck(absl::FunctionRef<void(const Datagram&)> send) const override {
    const CustomerId customer = stuck_on_ != nullptr ? stuck_on_() : CustomerId{};
    if (customer != CustomerId{}) write(send, customer, Time{});
  }

  void withhold_credit(Time now, Duration behind_by, absl::FunctionRef<void(const Datagram&)> send) const {
    write(send, CustomerId{}, lease_ && lease_->asks_at(now) ? now : Time{}, Time(behind_by));
  }

 private:
  void write(absl::FunctionRef<void(const Datagram&)> send, CustomerId stuck_on, Time asks_at,
             Time stamp = {}) const {
    const uint64_t number = ++*sent_;
    for (const auto& [incarnation, endpoint, key] : readers_) {
      std::array<uint8_t, wire::FabricHeader::kBytes + wire::RecordHeader::kBytes> room{};
      Writer out(room);
      wire::write(out, {.kind = wire::BundleKind::busy,
                        .from = self_,
                        .to = incarnation,
                        .stamp = stamp,
                        .lease = {.until = asks_at}});
      if (stuck_on != CustomerId{}) (void)wire::write(out, {wire::RecordKind::stuck, stuck_on}, 0);
      if (key) Seals::seal_notice(key->out, port_, endpoint.port, number, out.written());
      send({endpoint, out.written(), wire::kNetworkControl});
    }
  }

  Incarnation self_;
  uint16_t port_;
  std::vector<NoticeReader> readers_;
  std::shared_ptr<std::atomic<uint64_t>> sent_;
  CustomerId (*stuck_on_)();
  std::shared_ptr<DeputyLease> lease_;
};

void Fabric::prepare_busy_notices(Time now) {
  std::vector<NoticeReader> readers;
  readers.reserve(links_.size());
  for (const auto& [incarnation, link] : links_) {
    if (link->liveness_ == ownership::Liveness::gone) continue;
    const Endpoint at = link->peer_.endpoint;
    const auto key = seals_ ? seals_->key_toward(now, at.address, incarnation) : std::nullopt;
    if (key || !seals_) readers.push_back({incarnation, at, key});
  }
  if (readers == notice_readers_) return;
  notice_readers_ = readers;
  notices_ = std::make_shared<Notices>(self_, endpoint_.port, std::move(readers), notices_sent_, stuck_on_,
                                       deputy_lease_);
  network_.set_busy_notices(notices_);
}

// The deputy cannot tell a long round from a hang, and is silent for both. The thread itself can.
// A gate also passes on what it has read so far, or the round would outlast TCP's timeout.
void Fabric::on_long_round(Time now) {
  notice_at_ = now + runtime::BusyNotices::kInterval;
  if (flush_outside_) {
    flush_outside_();
    for (const auto& [incarnation, link] : links_) {
      if (!link->gathered_.empty()) room(*link, 0);
    }
    batcher_.flush();
    if (withhold_credit_if_behind(now, now - round_began_at_)) return;
  }
  if (notices_)
    notices_->write(now, [this](const Datagram& notice) {
      network_.send(runtime::Socket::fabric, {&notice, 1});
    });
}

bool Fabric::withhold_credit_if_behind(Time now, Duration round_so_far) {
  if (!flush_outside_ || !notices_) return false;
  const runtime::Load load = network_.load();
  const Duration wait =
      load.is_behind ? std::max(load.fabric_wait, now - network_.control_drained_at()) : Duration{};
  const Duration behind_by = std::max(wait, round_so_far);
  if (behind_by < stretched(kLongestWaitWithCredit)) return false;
  withheld_at_ = now;
  notices_->withhold_credit(now, behind_by, [this](const Datagram& notice) {
    network_.send(runtime::Socket::fabric, {&notice, 1});
  });
  return true;
}

// Each customer repeats its signals by its own timer. While either end is behind, the repeats would only add
// to the queue in which the first copy or its answer waits. So the peer's echo paces them, as TCP's ACKs do.
bool Fabric::is_unread(Link& to, CustomerId customer, Bytes signal) {
  if (!to.is_busy_ && network_.load().fabric_wait <= heartbeat()) return false;
  const Time now = network_.now();
  if (to.echo_ > to.unread_signals_since_ || now >= to.unread_signals_since_ + ownership::kWantedFor / 2) {
    to.unread_signals_.clear();
    to.unread_signals_since_ = now;
  }
  return !to.unread_signals_.insert(mix(raw(customer)) ^ std::hash<std::string_view>()(text_of(signal)))
              .second;
}

void Fabric::name_customers_that_hang(CustomerId (*stuck_on)()) {
  stuck_on_ = stuck_on;
  notice_readers_.clear();
  prepare_busy_notices(network_.now());
}

void Fabric::let_deputy_renew(std::shared_ptr<DeputyLease> lease) {
  deputy_lease_ = std::move(lease);
  notice_readers_.clear();
}

void Fabric::renew_for_deputy(Time now, Link& gate, Time asked_at) {
  const Endpoint to = gate.peer_.endpoint;
  const auto key = seals_ ? seals_->key_toward(now, to.address, gate.incarnation()) : std::nullopt;
  if (seals_ && !key) return;
  gate.lease_.extend(now, asked_at, stretched(ownership::kLease));
  std::array<uint8_t, wire::FabricHeader::kBytes> room{};
  Writer out(room);
  wire::write(out, {.kind = wire::BundleKind::renewal,
                    .from = self_,
                    .to = gate.incarnation(),
                    .lease = gate.lease_.sent()});
  if (key) Seals::seal_notice(key->out, endpoint_.port, to.port, ++*notices_sent_, room);
  const Datagram answer{to, room, kClassOfRenewal};
  network_.send(runtime::Socket::fabric, {&answer, 1});
}

void Fabric::on_busy(Time now, Link& link, Time asked_at) {
  if (now - std::max(link.echo_advanced_at_, link.last_heard_at_) > kLongestExcuse) return;
  if (asked_at != Time{}) renew_for_deputy(now, link, asked_at);
  link.heard_at_ = std::max(link.heard_at_, doubts_busy_peers_ ? now - doubt_after() : now);
  link.is_busy_ = true;
  if (link.watched_ && link.stamped_at_ && idle_for(now, link) >= stretched(ownership::kFailOverAfter)) {
    link.suspect_until_ = now + ownership::kFalseAlarmRemembered;
    has_stall_news_ |= !std::exchange(link.has_stalled_, true);
  }
  if (link.liveness_ > (doubts_busy_peers_ ? ownership::Liveness::doubted : ownership::Liveness::up))
    tend_at_ = {};
}

void Fabric::on_caught_up(Link& link) {
  link.is_busy_ = false;
  has_stall_news_ |= std::exchange(link.has_stalled_, false);
}

bool Fabric::has_stalled(Incarnation peer) const {
  const Link* link = find(peer);
  return link != nullptr && link->has_stalled_;
}

Duration Fabric::idle_for(Time now, const Link& link) const {
  return std::max(now - link.worked_at_ - own_stall(now), Duration{});
}

bool Fabric::is_prompt(Time now, const Link& link) const {
  return link.liveness_ == ownership::Liveness::up && !link.has_stalled_ && now >= link.suspect_until_;
}

Duration Fabric::doubt_after(const Link& link) const {
  const bool awaits_notice = link.is_busy_ && !doubts_busy_peers_;
  return doubt_after() + (awaits_notice ? 2 * runtime::BusyNotices::kInterval : Duration{});
}

}  // namespace perch::node
