#include "bgp/speaker.h"

#include "base/prefetch.h"
#include "config/asbrs.h"
#include "config/remote_pes.h"

namespace perch::bgp {
namespace {

// One poll() ends after this much, and the peers that are still due go first in the next.
constexpr Cost kPollCost = 700 * kMicrosecond;
constexpr Cost kPolledPeerCost = 500;

// Returns whether there were any.
bool drop(Peers& peers, auto unwanted) {
  const auto first = std::remove_if(peers.begin(), peers.end(), unwanted);
  const bool any = first != peers.end();
  peers.erase(first, peers.end());
  return any;
}

}  // namespace

Speaker::Speaker(routing::Table& table, std::shared_ptr<const config::Packed> config, uint64_t seed)
    : table_(table),
      config_(std::move(config)),
      random_{seed},
      revision_(config_->outline().revision),
      history_(seed) {
  beat_offset_ = Duration(random_.below(Duration(60s).count()));
}

void Speaker::on_segment(Time now, const Envelope& envelope, Bytes bytes, tcp::Checks* checks) {
  const auto segment = tcp::decode(envelope.remote, envelope.local, bytes, checks);
  if (!segment) return;
  if (monitor_ && envelope.circuit == config_->outline().site.core.vni && monitor_->on_segment(now, *segment))
    return;
  const auto index = find({envelope.circuit, envelope.remote});
  if (!index) return refuse(envelope, *segment, {});

  Peer& peer = peers_[*index];
  prefetch_between(&peer, &peer + 1);
  PeerContext context = context_at(now);
  if (!peer.on_segment(context, *segment, envelope.ttl)) {
    refuse(envelope, *segment, *peer.session().settings().md5_password);
  }
  has_work_ |= context.eventful;
  glance_at(*index);
}

void Speaker::on_bfd(Time now, const PeerKey& key, bool up, bool by_packet) {
  const auto index = find(key);
  if (!index) return;
  PeerContext context = context_at(now);
  up ? peers_[*index].on_bfd_up(now) : peers_[*index].on_bfd_down(context, by_packet);
  has_work_ |= running_;
  glance_at(*index);
}

void Speaker::set_dead_next_hops(Time now, std::vector<routing::DeadNextHop> dead) {
  PeerContext context = context_at(now);
  for (const routing::DeadNextHop& each : dead) {
    const auto index = find({each.adjacency.circuit, each.adjacency.address});
    if (!index) continue;
    peers_[*index].on_adjacency_dead(context);
    glance_at(*index);
  }
  table_.set_dead_next_hops(std::move(dead));
}

void Speaker::on_resolved(const PeerKey& key) {
  const auto retransmit = [&](const PeerKey& peer) {
    const auto index = find(peer);
    if (!index) return;
    peers_[*index].retransmit_now();
    glance_at(*index);
  };
  retransmit(key);
  const config::Site& site = config_->outline().site;
  if (key.circuit != site.core.vni) return;
  if (monitor_) monitor_->retransmit_now();
  // The borders are reached through the gateways.
  if (!site.borders || std::ranges::count(site.core.gateways, key.address.v4()) == 0) return;
  for (const Ipv4Address border : site.borders->addresses) retransmit({key.circuit, IpAddress::from(border)});
}

void Speaker::poll(Time now, SegmentSink& out) {
  refusals_.send(out);
  PeerContext context = context_at(now);
  poll_peers(context, out);
  if (monitor_) poll_monitor(now, out);
  if (now >= review_at_) {
    review(context);
    context.eventful = true;
  }
  has_work_ |= context.eventful;
  find_next_deadline();
}

void Speaker::poll_retired_peers(Time now, SegmentSink& out) {
  PeerContext context = context_at(now);
  for (size_t index = 0; index < peers_.size(); ++index) {
    if (!peers_[index].retired()) continue;
    CircuitSink sink(peers_[index].key().circuit, out);
    peers_[index].poll(context, sink);
    glance_at(index);
  }
  forget_retired_peers();
}

void Speaker::configure(Time now, std::shared_ptr<const config::Packed> config) {
  const auto before = std::exchange(config_, std::move(config));  // the peers still point into it
  PeerContext context = context_at(now);
  configured_at_ = now;
  // The table has taken in the first of its static routes.
  if (is_host_full()) size_when_host_filled_ = std::max(*size_when_host_filled_, table_.memory_bytes());
  const config::Limits& limits = config_->outline().customer.limits;
  const config::Limits& old_limits = before->outline().customer.limits;
  has_unowned_excess_ |= limits.routes < old_limits.routes || limits.memory_mb < old_limits.memory_mb;
  has_unowned_excess_ |=
      backbone_routes_of(config_->outline().customer) < backbone_routes_of(before->outline().customer);
  if (!shed_pes_.addresses.empty() &&
      (limits != old_limits || !config::has_partners(config_->outline().customer.vpn)))
    shed_pes_.retry_at = now;
  if (change_of_pair_ && config_->outline().customer.pair() != before->outline().customer.pair())
    change_of_pair_.emplace();
  if (running_) apply_config(context);
  configure_monitor(now);
  review(context);
  glance_at_all();
}

void Speaker::drop_old_connections() {
  for (size_t index = 0; index < peers_.size(); ++index) {
    if (peers_[index].drop_old_connections()) glance_at(index);
  }
}

void Speaker::resume(Time now, Duration outage) {
  // The peers that have ended their sessions meanwhile hold stale routes, as after a restart.
  Duration silence{};
  for (const Peer& peer : peers_) silence = std::max(silence, peer.session().overdue_silence(now));
  if (silence != 0s) begin_recovery(now, silence);
  PeerContext context = context_at(now);
  for (Peer& peer : peers_) {
    if (peer.session().overdue_silence(now) != 0s) {
      peer.restart(context);
    } else {
      peer.resume(now, outage);
    }
  }
  if (silence != 0s) review(context);
  if (monitor_) monitor_->retransmit_now();
  glance_at_all();
}

void Speaker::restart(Time now, std::optional<Duration> outage, const std::optional<ToldPeers>& told) {
  // A copy that is behind would otherwise draw the very ports that the last owner went on to use.
  random_.state ^= mix(static_cast<uint64_t>(now.time_since_epoch().count()));
  begin_recovery(now, outage);
  refusals_ = {};
  drop(peers_, [](const Peer& peer) { return peer.retired(); });
  PeerContext context = context_at(now);
  if (!std::exchange(running_, true)) {
    route_handling_ = kRouteHandling;
    apply_config(context);
    if (outage) revision_ = {};  // the peers may hold what an older one let through
    for (const Peer& peer : peers_) {
      if (outage) history_.add(now, peer.key().address, ChangeKind::state_lost, Initiator::perch, kStateLost);
    }
    // Only without a copy, whose own routes may be from before the first fault.
    if (told && outage) redate_recovery(now, *told);
  }
  for (Peer& peer : peers_) peer.restart(context);
  // The last owner may have withdrawn any route of this copy. The peers keep the true ones until End-of-RIB.
  table_.withhold_received();
  if (monitor_) monitor_->restart(now);
  configure_monitor(now);
  review(context);
  glance_at_all();
}

void Speaker::begin_recovery(Time now, std::optional<Duration> outage) {
  std::optional<Time> last_heard;
  for (const Peer& peer : peers_) last_heard = std::max(last_heard, peer.last_heard_if_told());
  const Time previous_fault = recovery_.fault();
  recovery_.begin(now, outage, last_heard);
  for (Peer& peer : peers_) peer.on_new_recovery(recovery_, previous_fault);
}

void Speaker::redate_recovery(Time now, const ToldPeers& told) {
  const Time first_fault = recovery_.fault();
  recovery_.redate(now - std::max(told.outage, Duration{}));
  for (Peer& peer : peers_) {
    if (std::ranges::count(told.but_for, peer.key().digest()) != 0)
      peer.on_new_recovery(recovery_, first_fault);
  }
}

void Speaker::set_silent_pes(Time now, std::vector<SilentPe> silent, std::vector<RestartedPe> restarted) {
  if (silent.empty() && silent_pes_.empty() && restarted.empty() && restarted_pes_.empty()) return;
  restarted_pes_ = std::move(restarted);
  silent_pes_ = std::move(silent);
  review_backbone_imports(now);
}

std::optional<routing::VouchedPes> Speaker::vouched_pes(Time now) const {
  routing::VouchedPes all{config_->outline().site.core.sandbox_addresses};
  for (const Peer& peer : peers_) {
    if (!peer.is_reflector() || peer.retired() || peer.received_routes(table_) == 0) continue;
    const Vouching* word = peer.vouching();
    if (word == nullptr || now >= word->until()) return std::nullopt;
    std::ranges::set_union(std::exchange(all.but_for, {}), word->quiet, std::back_inserter(all.but_for));
    all.heard_at = std::min(all.heard_at, word->heard_at());
    all.until = std::min(all.until, word->until());
  }
  return all.until != kNever ? std::optional(all) : std::nullopt;
}

std::vector<Ipv4Address> Speaker::doubted_pes() const {
  std::vector<Ipv4Address> all;
  for (const Peer& peer : peers_) {
    const std::vector<Ipv4Address> own = peer.doubted_pes();
    if (own.empty()) continue;
    const std::vector<Ipv4Address> others = std::exchange(all, {});
    std::ranges::set_union(others, own, std::back_inserter(all));
  }
  return all;
}

// A border that is itself cut off has lost them all, and so counts for nothing.
std::vector<Ipv4Address> Speaker::lost_asbrs() const {
  std::vector<Ipv4Address> asbrs = config::asbrs_of(config_->outline().site);
  if (asbrs.empty()) return asbrs;
  const auto losses = [this](Ipv4Address asbr) {
    return std::ranges::count_if(peers_, [&](const Peer& peer) { return peer.has_lost_asbr(asbr); });
  };
  const auto fewest = losses(*std::ranges::min_element(asbrs, {}, losses));
  std::erase_if(asbrs, [&](Ipv4Address asbr) { return losses(asbr) == fewest; });
  std::ranges::sort(asbrs);
  return asbrs;
}

void Speaker::set_dark_pes(Time now, const std::vector<Ipv4Address>& dark) {
  bool has_changed = false;
  for (Peer& peer : peers_) has_changed |= peer.set_dark_pes(dark);
  if (has_changed) review_backbone_imports(now);
}

void Speaker::review_backbone_imports(Time now) {
  PeerContext context = context_at(now);
  for (Peer& peer : peers_) {
    if (peer.is_reflector()) context.table.set_import_rules(peer.id(), peer.import_rules(context));
  }
}

void Speaker::shut_down(Time now) {
  running_ = false;
  configure_monitor(now);
  PeerContext context = context_at(now);
  for (Peer& peer : peers_) peer.retire(context);
  forget_retired_peers();
  review(context);
  glance_at_all();
}

bool Speaker::has_taken_leave() const {
  return !running_ && (!monitor_ || monitor_->has_said_all()) &&
         std::ranges::all_of(peers_, [](const Peer& peer) { return peer.session().has_said_all(); });
}

const Session* Speaker::session_with(const PeerKey& key) const {
  const auto index = find(key);
  return index ? &peers_[*index].session() : nullptr;
}

bool Speaker::finish_loading(bool is_sound) {
  peers_.shrink_to_fit();
  size_t bound = 0;
  for (const auto& [key, config] : wanted_peers()) {
    const auto index = find(key);
    if (!index || peers_[*index].retired()) continue;
    peers_[*index].rebind(config);
    ++bound;
  }
  is_sound = is_sound && bound + std::ranges::count_if(peers_, &Peer::retired) == peers_.size() &&
             std::ranges::all_of(peers_, [this](const Peer& peer) { return peer.fits(table_); });
  if (!is_sound) peers_.clear();
  const std::tuple loaded(next_deadline_, has_work_, has_paced_work_);
  glance_at_all();
  std::tie(next_deadline_, has_work_, has_paced_work_) = loaded;
  return is_sound;
}

std::optional<size_t> Speaker::find(const PeerKey& key) const {
  const auto found = std::ranges::lower_bound(peers_, key, {}, &Peer::key);
  if (found == peers_.end() || found->key() != key) return std::nullopt;
  return found - peers_.begin();
}

std::optional<size_t> Speaker::place_of(const IpAddress& address, std::string_view circuit) const {
  std::optional<size_t> found;
  for (size_t place = 0; place < peers_.size(); ++place) {
    const Peer& peer = peers_[place];
    if (peer.retired() || peer.key().address != address) continue;
    if (!circuit.empty() && peer.circuit_name() != circuit) continue;
    if (found && !peer.is_reflector() && !peers_[*found].is_reflector()) return std::nullopt;
    if (!found || !peer.is_reflector()) found = place;
  }
  return found;
}

void Speaker::refuse(const Envelope& envelope, const tcp::Segment& segment, std::string_view md5_key) {
  if (running_) refusals_.add(envelope, segment, md5_key);
}

// A removed peer's history stays until the next change of config.
void Speaker::forget_history_of_removed_peers() {
  std::vector<IpAddress> present;
  present.reserve(peers_.size());
  for (const Peer& peer : peers_) present.push_back(peer.key().address);
  std::ranges::sort(present);
  history_.forget_peers([&](const IpAddress& peer) { return !std::ranges::binary_search(present, peer); });
}

void Speaker::apply_config(PeerContext& context) {
  forget_history_of_removed_peers();
  const auto wanted = wanted_peers();
  for (Peer& peer : peers_) {
    const auto key_of = [](const auto& entry) { return entry.first; };
    if (!std::ranges::binary_search(wanted, peer.key(), {}, key_of)) peer.retire(context);
  }
  for (const auto& [key, config] : wanted) {
    auto place = std::ranges::lower_bound(peers_, key, {}, &Peer::key);
    if (place == peers_.end() || place->key() != key) place = peers_.emplace(place, key);
    place->configure(context, config);
  }
  forget_retired_peers();
  peers_.shrink_to_fit();
  if (std::ranges::none_of(peers_, std::bind_front(&Speaker::is_former_border, this))) return;
  if (!change_of_pair_) change_of_pair_.emplace();
  has_work_ = true;
}

void Speaker::poll_peers(PeerContext& context, SegmentSink& out) {
  const size_t first = std::min<size_t>(std::exchange(next_polled_, 0), peers_.size());
  Cost cost = 0;
  bool retired = false;
  for (size_t turn = 0; turn < peers_.size(); ++turn) {
    const size_t index = first + turn - (first + turn < peers_.size() ? 0 : peers_.size());
    if (glances_[index].deadline > context.now) continue;
    if (cost >= kPollCost) {
      next_polled_ = static_cast<uint32_t>(index);
      break;
    }
    if (index + 1 < peers_.size() && glances_[index + 1].deadline <= context.now)
      prefetch_between(&peers_[index + 1], &peers_[index + 1] + 1);
    CircuitSink sink(peers_[index].key().circuit, out);
    peers_[index].poll(context, sink);
    glance_at(index);
    cost += kPolledPeerCost + sink.cost();
    retired |= peers_[index].retired();
  }
  if (retired) forget_retired_peers();
}

void Speaker::configure_monitor(Time now) {
  if (!monitor_ && running_ && config_->outline().site.bmp) monitor_ = std::make_unique<Monitor>();
  if (monitor_) monitor_->configure(now, running_ ? &config_->outline() : nullptr);
}

void Speaker::poll_monitor(Time now, SegmentSink& out) {
  CircuitSink sink(config_->outline().site.core.vni, out);
  monitor_->poll(now, random_, sink);
  if (monitor_->is_finished()) monitor_.reset();
}

void Speaker::forget_retired_peers() {
  const auto gone = [](const Peer& peer) { return peer.retired() && !peer.session().has_connections(); };
  if (drop(peers_, gone)) glance_at_all();
}

void Speaker::glance_at(size_t index) {
  const Peer& peer = peers_[index];

  const Glance after{peer.next_deadline(recovery_), static_cast<uint32_t>(peer.session().allocated_bytes()),

                     peer.session().established() != nullptr};
  const Glance before = std::exchange(glances_[index], after);
  buffered_bytes_ = buffered_bytes_ + after.buffered_bytes - before.buffered_bytes;
  established_ = established_ + after.established - before.established;
  if (before.established && !after.established) ++sessions_lost_;
  next_deadline_ = std::min(next_deadline_, after.deadline);
  note_work_of(peer);
}

void Speaker::glance_at_all() {
  glances_.assign(peers_.size(), {});
  buffered_bytes_ = 0;
  const uint32_t established_before = std::exchange(established_, 0);
  for (size_t index = 0; index < peers_.size(); ++index) glance_at(index);
  if (established_ < established_before) sessions_lost_ += established_before - established_;
  has_work_ = running_;
  find_next_deadline();
}

void Speaker::find_next_deadline() {
  next_deadline_ = review_at_;
  for (const Glance& glance : glances_) next_deadline_ = std::min(next_deadline_, glance.deadline);
}

}  // namespace perch::bgp
