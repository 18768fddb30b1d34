#include "node/fabric.h"

#include <spdlog/spdlog.h>

#include "base/archive.h"
#include "base/random.h"
#include "ownership/timing.h"

namespace perch::node {

using ownership::Liveness;

namespace {

constexpr Duration kQuickAnswer = 1ms;
constexpr Duration kForgetAfter = 10s;
constexpr size_t kMaxLinks = 4096;
constexpr ptrdiff_t kMaxLinksToOneAddress = 64;  // a host has up to 32 solos
constexpr size_t kDatagramOverhead = 1024;       // what the least of them takes of a socket's buffer

struct Threshold {
  Duration silence;
  Liveness liveness;
};

}  // namespace

Fabric::Fabric(const ownership::Process& self, size_t bundle_bytes, runtime::Network& network,
               std::shared_ptr<const security::Introducer> introducer)
    : self_(self.incarnation),
      endpoint_(self.endpoint),
      network_(network),
      batcher_(bundle_bytes, std::bind_front(&Fabric::transmit, this)) {
  if (introducer) seals_.emplace(self_, self.endpoint, std::move(introducer));
}

Fabric::~Fabric() {
  if (!notice_readers_.empty()) network_.set_busy_notices(nullptr);
  for (const auto& [incarnation, link] : links_) end_probe(*link);
}

// Where datagrams are so dear that they linger for milliseconds, so are heartbeats.
Duration Fabric::stretched(Duration time) const {
  return std::max(time, time * (3 * linger_ / 1us) / (ownership::kHeartbeat / 1us));
}

// Each process has its own phase, or all those of one machine would wake together.
Time Fabric::next_beat(Time from) const {
  if (from == kNever) return kNever;
  const Duration period = heartbeat();
  const Duration phase(mix(raw(self_)) % period.count());
  return from + (period + phase - from.time_since_epoch() % period) % period;
}

const Watch& Fabric::link_to(const ownership::Process& peer) {
  Watch& link = links_[peer.incarnation];
  if (!link) {
    link = std::make_shared<Link>();
    link->peer_ = peer;
    link->lease_ = ownership::LinkLease(++lease_generations_);
    link->used_at_ = network_.now();
    link->heard_at_ = link->last_heard_at_ = link->used_at_ - doubt_after();
  }
  return link;
}

Watch Fabric::watch(const ownership::Process& peer) {
  const Watch& link = link_to(peer);
  if (!link->watched_) {
    // Its silence until now means nothing, as it was not asked to speak.
    link->peer_ = peer;
    link->watched_ = true;
    link->verdict_ = LinkVerdict::slow;
    link->worked_at_ = network_.now();
    link->heard_at_ = std::max(link->heard_at_, network_.now() - doubt_after());
    if (link->liveness_ != Liveness::gone) link->liveness_ = std::min(link->liveness_, Liveness::doubted);
    tend_at_ = {};
    // As in answer_gone(). We cannot ask ourselves, as Seals takes our own datagram for one turned round.
    if (peer.endpoint == endpoint_ && peer.incarnation != self_) declare_gone(peer.incarnation);
  }
  return link;
}

const Link* Fabric::find(Incarnation peer) const {
  const auto found = links_.find(peer);
  return found == links_.end() ? nullptr : found->second.get();
}

// One key can speak for any number of processes, and each link costs time in every round.
bool Fabric::has_room_for(Incarnation peer, Ipv4Address at) const {
  const auto is_there = [at](const auto& entry) { return entry.second->peer_.endpoint.address == at; };
  return links_.size() < kMaxLinks &&
         (vouched_.contains(peer) || std::ranges::count_if(links_, is_there) < kMaxLinksToOneAddress);
}

std::optional<Bundle> Fabric::receive(Time now, const Datagram& datagram) {
  Reader in(datagram.bytes);
  auto header = wire::read_fabric_header(in);
  if (!header || header->kind == wire::BundleKind::renewal) return std::nullopt;  // that is for the deputy
  const auto role = seals_ ? authenticate(now, datagram, *header) : security::NodeRole::io;
  if (!role) return std::nullopt;
  if (!header->needs_link()) {
    if (header->kind != wire::BundleKind::gone || header->to != self_) return std::nullopt;
    on_gone(datagram.peer.address, in);
    if (const auto from = links_.find(header->from);
        from != links_.end() && from->second->peer_.endpoint == datagram.peer)
      count_arrival(now, *from->second, *header);
    return std::nullopt;
  }
  if (header->to != self_) {
    answer_gone(*header, datagram.peer);
    return std::nullopt;
  }
  if (!links_.contains(header->from) && !has_room_for(header->from, datagram.peer.address))
    return std::nullopt;

  const size_t known = links_.size();
  Link& link = *link_to({.incarnation = header->from, .endpoint = datagram.peer});
  if (links_.size() != known) prepare_busy_notices(now);  // to meet many peers makes for a long round
  if (seals_ && link.peer_.endpoint.address != datagram.peer.address) {
    reject(Rejection::impostor);
    return std::nullopt;
  }
  if (link.liveness_ >= Liveness::refused) [[unlikely]] {
    if (link.liveness_ == Liveness::gone) return std::nullopt;
    if (header->echo > link.refused_at_) judge(link, Liveness::doubted);
  }
  if (header->kind == wire::BundleKind::busy && !in.empty()) [[unlikely]]
    return Bundle{&link, /*expired=*/true, in.rest(), role == security::NodeRole::host};
  if (header->kind == wire::BundleKind::busy && header->stamp != Time{})
    link.credit_.on_withheld(now, header->stamp.time_since_epoch());
  header->kind == wire::BundleKind::busy ? on_busy(now, link, std::exchange(header->lease, {}).until)
                                         : count_arrival(now, link, *header);
  if (!header->has_records() && !unwrap(link, *header, in)) return std::nullopt;
  const Duration waited = runtime::is_unhurried(datagram) ? network_.waited(datagram) : Duration{};
  note_heard(now, now - std::min(waited, heartbeat()), link, *header);
  const bool expired = header->echo == Time{} || now - header->echo > ownership::kExpiry;
  return Bundle{&link, expired, in.rest(), role == security::NodeRole::host,
                header->echo + ownership::kExpiry};
}

// A silence and a lease run from the arrival, so neither is longer for an unhurried datagram.
void Fabric::note_heard(Time now, Time arrived_at, Link& link, const wire::FabricHeader& header) {
  link.used_at_ = now;
  // A peer counts as heard only while it hears us: its echo must advance, and must not lag far behind.
  if (header.echo > link.echo_) {
    link.echo_advanced_at_ = arrived_at;
    link.lease_.extend(arrived_at, header.stamp, stretched(ownership::kLease));
  }
  take_renewal(now, link, header.lease);
  const Time latest = std::min(arrived_at, link.echo_advanced_at_ + heartbeat());
  const Time fresh_until = header.echo + ownership::kEchoSlack;
  link.last_heard_at_ = std::max(link.last_heard_at_, std::min(latest, fresh_until));
  // The time that the bundle lay in our own socket is not the peer's.
  link.heard_at_ = std::max(link.heard_at_, std::min(latest, fresh_until + network_.load().fabric_wait));
  if (latest == arrived_at && link.heard_at_ >= arrived_at) on_caught_up(link);
  link.echo_ = std::max(link.echo_, header.echo);
  if (header.echo >= link.window_at_) {
    link.unread_older_ = std::exchange(link.unread_newer_, 0);
    link.window_at_ = now;
    link.credit_.on_round_trip(now);
  }
  // A peer may write, and start a term, before it has read anything of ours. Until it knew of us it could
  // send no notice that it is busy, so its silence begins now.
  if (!link.stamped_at_ && header.stamp > link.stamp_ && link.heard_at_ < now - doubt_after()) {
    link.heard_at_ = now - doubt_after();
    link.false_alarm_until_ = std::max(link.false_alarm_until_, now + ownership::kFailOverAfterFalseAlarm);
  }
  if (header.stamp > link.stamp_) {
    link.stamp_ = header.stamp;
    link.stamped_at_ = link.worked_at_ = arrived_at;
  }
  const bool was_wanted = now < link.wanted_until_;
  if (header.kind == wire::BundleKind::watching) link.wanted_until_ = now + ownership::kDownAfter;
  // A peer that has just come back, or begun to watch us, is answered without waiting for a heartbeat.
  if (link.liveness_ != Liveness::up || was_wanted != (now < link.wanted_until_)) {
    link.heartbeat_at_ = std::min(link.heartbeat_at_, link.sent_at_ + kQuickAnswer);
    tend_at_ = {};
  }
}

// The asker knew of that process before it sent this, and now we have its address: so it has ended.
void Fabric::answer_gone(const wire::FabricHeader& header, Endpoint asker) {
  Writer out(
      batcher_.add_datagram(asker, wire::FabricHeader::kBytes + sizeof(Incarnation) + sizeof endpoint_.port));
  wire::write(out, {.kind = wire::BundleKind::gone, .from = self_, .to = header.from});
  out.u64(raw(header.to));
  out.u16(endpoint_.port);
}

// Several processes may share an address, and a question can be sent to the wrong one.
void Fabric::on_gone(Ipv4Address from, Reader in) {
  const Link* ended = find(Incarnation{in.u64()});
  if (ended != nullptr && ended->peer_.endpoint == Endpoint{from, in.u16()})
    declare_gone(ended->incarnation());
}

void Fabric::write_header(Link& to) {
  // Two incarnations of a node have one address, but must not share a bundle.
  if (Link* other = std::exchange(writing_[to.peer_.endpoint], &to)) {
    batcher_.flush();
    other->header_round_ = 0;
  }
  to.header_round_ = round_;
  to.unread_newer_ += kDatagramOverhead;
  const Time now = network_.now();
  to.is_hurried_ = !is_steady(now, to);
  to.used_at_ = to.sent_at_ = now;
  to.heartbeat_at_ = next_beat(now + 1ns);
  Writer out(to.header_);
  wire::write(out, {to.watched_ ? wire::BundleKind::watching : wire::BundleKind::answering, self_,
                    to.incarnation(), to.sent_at_, to.stamp_, /*sequence=*/0, to.lease_.sent()});
  if (to.gathered_.empty()) return;
  std::ranges::copy(to.gathered_, room(to, to.gathered_.size()).begin());
  to.gathered_.clear();
}

// Otherwise the peer may have no beat, or be waiting to hear from us.
bool Fabric::is_steady(Time now, const Link& link) const {
  return link.liveness_ == Liveness::up && link.loss_.grade == Grade::clean &&
         now - link.sent_at_ < 2 * heartbeat() && now - link.echo_ < doubt_after() &&
         link.heartbeat_at_ == next_beat(link.heartbeat_at_);
}

bool Fabric::can_gather(const Link& to, size_t payload_bytes) const {
  return to.header_round_ != round_ && to.watched_ && to.liveness_ == Liveness::up &&
         wire::FabricHeader::kBytes + to.gathered_.size() + wire::RecordHeader::kBytes + payload_bytes <=
             std::min(to.mtu_.datagram_bytes, batcher_.bundle_bytes());
}

MutableBytes Fabric::add_unhurried(Link& to, const wire::RecordHeader& header, size_t payload_bytes) {
  const size_t size = wire::RecordHeader::kBytes + payload_bytes;
  const bool waits = can_gather(to, payload_bytes);
  if (waits) to.gathered_.resize(to.gathered_.size() + size);
  Writer out(waits ? MutableBytes(to.gathered_).last(size) : room(to, size));
  return wire::write(out, header, payload_bytes);
}

void Fabric::send(const ownership::Process& to, CustomerId customer, const ownership::Signal& signal) {
  Link& link = *link_to(to);
  if (link.liveness_ == Liveness::gone) return;
  if (link.liveness_ >= Liveness::long_down) add_detour(link, customer, signal);
  const Buffer bytes = save(signal);
  if (is_unread(link, customer, bytes)) return;
  std::ranges::copy(bytes, add(link, {wire::RecordKind::signal, customer}, bytes.size()).begin());
  if (link.loss_.grade >= Grade::flapping) repeats_.push_back({link.incarnation(), customer, bytes});
}

void Fabric::flush() {
  batcher_.flush();
  if (!repeats_.empty()) [[unlikely]]
    repeat_signals();
  writing_.erase(writing_.begin(), writing_.end());
  ++round_;
  notice_at_ = kNever;
  // To seal may have made a key that was missing, and this round may be the last for a while.
  if (std::exchange(has_tended_, false) && notice_readers_.size() < links_.size())
    prepare_busy_notices(network_.now());
}

// No peer is blamed for time in which this node was not listening.
Duration Fabric::own_stall(Time now) const {
  const Duration late = now - std::min(now, promised_at_);
  return late > kQuickAnswer + linger_ ? late : Duration{};
}

Time Fabric::poll(Time now) {
  has_strangers_waiting_ |= seals_ && seals_->end_round();
  if (now < tend_at_) return tend_at_;

  sample_losses(now);
  if (now >= withheld_at_ + runtime::BusyNotices::kInterval) withhold_credit_if_behind(now, {});
  const Duration stall = own_stall(now);
  const Duration since_tended = now - std::exchange(tended_at_, now);
  // To meet a peer takes several datagrams, and each has to pass through this node's backlog.
  const bool is_behind =
      std::exchange(has_strangers_waiting_, false) || network_.load().fabric_wait > heartbeat();
  const Duration backlog = is_behind ? since_tended : Duration{};
  has_tended_ = true;
  tend_at_ = kNever;
  for (auto entry = links_.begin(); entry != links_.end();) {
    Link& link = *entry->second;
    const bool is_suspect = link.loss_.grade >= Grade::flapping && link.liveness_ < Liveness::long_down;
    link.watched_ = entry->second.use_count() > 1 || is_suspect;
    if (link.watched_) link.used_at_ = now;
    if (now - link.used_at_ > kForgetAfter) {
      end_probe(link);
      detours_.erase(entry->first);
      entry = links_.erase(entry);
      continue;
    }
    const Time unmet_at =
        link.echo_ == Time{} ? std::min(link.heard_at_ + backlog, now - doubt_after()) : Time{};
    link.heard_at_ = std::max(std::min(now, link.heard_at_ + stall), unmet_at);
    link.worked_at_ = std::min(now, link.worked_at_ + stall);
    link.loss_.spell.excuse(stall);
    tend_at_ = std::min({tend_at_, tend(now, link), now + kForgetAfter});
    ++entry;
  }
  prepare_busy_notices(now);
  return promised_at_ = tend_at_;
}

Time Fabric::tend(Time now, Link& link) {
  if (link.liveness_ == Liveness::gone) return kNever;

  // Lingering stretches neither BFD's time nor that between busy notices.
  Duration silent_after = stretched(ownership::kFailOverAfter);
  if (link.is_busy_) {
    silent_after = doubt_after() + (ownership::kFailOverAfterFalseAlarm - ownership::kDoubtAfter);
  } else if (now < link.false_alarm_until_) {
    silent_after = std::max(silent_after, ownership::kFailOverAfterFalseAlarm);
  }
  const std::array thresholds{Threshold{doubt_after(link), Liveness::up},
                              Threshold{std::min(silent_after, ownership::kDownAfter), Liveness::doubted},
                              Threshold{ownership::kDownAfter, Liveness::silent},
                              Threshold{ownership::kLongDownAfter, Liveness::down}};
  const auto* const threshold =
      std::ranges::find_if(thresholds, [&](Threshold t) { return now - link.heard_at_ < t.silence; });
  if (link.liveness_ != Liveness::refused) {
    judge(link, threshold == thresholds.end() ? Liveness::long_down : threshold->liveness);
    probe(now, link);
  }
  judge_spell(now, link);

  if (!link.watched_ && now >= link.wanted_until_ && link.gathered_.empty()) return kNever;
  probe_mtu(now, link);
  // A handover begins only while the peer is heard, so on a lossy link both ends try harder.
  if (link.loss_.grade == Grade::lossy && link.liveness_ != Liveness::up && link.liveness_ < Liveness::down)
    link.heartbeat_at_ = std::min(link.heartbeat_at_, link.sent_at_ + kQuickAnswer);
  if (now >= link.heartbeat_at_ && link.header_round_ != round_) room(link, 0);
  return threshold == thresholds.end() ? link.heartbeat_at_
                                       : std::min(link.heartbeat_at_, link.heard_at_ + threshold->silence);
}

void Fabric::note_change(Link& link) {
  if (!link.watched_) return;
  changed_ = true;
  link.changed_in_ = changes_taken_ + 1;
}

void Fabric::judge(Link& link, Liveness liveness) {
  const Liveness before = std::exchange(link.liveness_, liveness);
  if (before == liveness || !link.watched_) return;
  note_change(link);
  // A busy peer is doubted and heard again all the time, which is no news for the leader.
  const LinkVerdict found = verdict(link.incarnation());
  has_new_verdict_ |= found != link.verdict_ || found >= LinkVerdict::down;
  link.verdict_ = found;
  if (liveness >= Liveness::refused) {
    spdlog::warn("event=peer_{} peer={}", liveness == Liveness::gone ? "gone" : "refused", link.peer_.node);
  } else if ((before >= Liveness::down) != (liveness >= Liveness::down)) {
    spdlog::warn("event=peer_{} peer={}", liveness >= Liveness::down ? "silent" : "heard", link.peer_.node);
  }
}

void Fabric::note_false_alarm(Incarnation peer) {
  if (const auto found = links_.find(peer); found != links_.end())
    found->second->false_alarm_until_ = network_.now() + ownership::kFalseAlarmRemembered;
}

Liveness Fabric::liveness(Incarnation peer) const {
  const Link* link = find(peer);
  return link == nullptr ? Liveness::doubted : link->liveness_;
}

Duration Fabric::silence(Incarnation peer) const {
  const Link* link = find(peer);
  return link == nullptr ? Duration{} : network_.now() - link->last_heard_at_;
}

Duration Fabric::observed_silence(Incarnation peer) const {
  const Link* link = find(peer);
  const Time now = network_.now();
  return link == nullptr ? Duration{} : std::max(now - link->heard_at_ - own_stall(now), Duration{});
}

bool Fabric::has_answered(Incarnation peer, Time until) const {
  const Link* link = find(peer);
  return link != nullptr && link->echo_ > until;
}

Duration Fabric::stamp_age(Incarnation peer) const {
  const Link* link = find(peer);
  return link != nullptr && link->stamped_at_ ? network_.now() - *link->stamped_at_ : kForgetAfter;
}

}  // namespace perch::node
