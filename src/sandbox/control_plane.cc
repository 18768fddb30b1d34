#include "sandbox/control_plane.h"

#include <map>

#include <xxhash.h>

#include "config/bfd_timers.h"
#include "forwarding/final_advertisements.h"
#include "sandbox/verdicts.h"

namespace perch::sandbox {
namespace {

// The leader's receipts know every clear that was answered. These are for the few whose answer was lost.
constexpr size_t kRecentClears = 64;

// Timers that run this late may have cost a session: two thirds of the shortest hold time.
constexpr Duration kHoldSilence = 2s;
// A busy host is this late without having stalled.
constexpr Duration kUsualLateness = 20ms;

// For how long the sandbox can fall silent before some peer may give up on it.
Duration tolerated_silence(const config::Packed& config) {
  Duration least = std::min(kHoldSilence, config::bfd_silence(config.outline()));
  for (size_t index = 0; index < config.neighbour_count(); ++index) {
    const config::Neighbour peer = config.neighbour(index);
    if (peer.bfd && !peer.shutdown) least = std::min(least, config::bfd_silence(*peer.bfd));
  }
  for (const config::Packed::StaticNextHop& hop : config.static_next_hops()) {
    if (hop.bfd) least = std::min(least, config::bfd_silence(*hop.bfd));
  }
  return least;
}

forwarding::BgpStanding standing_of(const bgp::Session& session) {
  forwarding::BgpStanding standing{.is_closing = session.is_closing_for_good()};
  if (const bgp::Channel* channel = session.established()) {
    standing.up_since = session.changed_at();
    standing.detours = channel->tcp().detours();
  }
  if (const bgp::Ending* ending = session.last_ending()) {
    const bgp::ErrorCode code = bgp::cause_of(ending->notification);
    standing.reset_at = ending->at;
    standing.was_reset_on_purpose =
        (ending->cause == bgp::Ending::Cause::sent || ending->cause == bgp::Ending::Cause::received) &&
        code != bgp::ErrorCode::hold_timer_expired && code != bgp::ErrorCode::bfd_down;
  }
  return standing;
}

forwarding::BgpStanding standing_with(const ControlPlane& plane, const routing::Adjacency& neighbour) {
  const bgp::Session* session = plane.session_with(neighbour);
  return session != nullptr ? standing_of(*session) : forwarding::BgpStanding{};
}

struct View final : forwarding::LinkView {
  explicit View(const ControlPlane& control) : plane(control) {}

  [[nodiscard]] forwarding::BgpStanding bgp_with(const routing::Adjacency& neighbour) const override {
    return standing_with(plane, neighbour);
  }
  [[nodiscard]] std::optional<routing::Adjacency> first_hop_to(const IpAddress& peer) const override {
    return plane.table().first_hop_to(peer);
  }

  const ControlPlane& plane;
};

}  // namespace

// The work of one input. It joins the layers, and digests each frame once its sender has filled it: at the
// next frame or at the end, while the sink still has it.
class ControlPlane::Step final : wire::FrameSink, bgp::SegmentSink, forwarding::LinkListener {
 public:
  Step(ControlPlane& plane, Time now, Output out, routing::OriginValidator* validator)
      : plane_(plane),
        links_(plane.links_),
        speaker_(plane.speaker_),
        now_(now),
        out_(out),
        validator_(validator) {}

  uint32_t run(const Input& input) {
    std::visit([this](const auto& held) { on(held); }, input);
    if (speaker_.awaits_next_hops()) review_static_bfd();
    if (!links_.interfaces()->used_asbrs().empty()) links_.set_lost_asbrs(speaker_.lost_asbrs());
    digest_last_frame();
    return backbone_prefixes_;
  }

 private:
  void with_bgp(const auto& action) { return plane_.border_ ? action(*plane_.border_) : action(speaker_); }
  bgp::SessionHistory& history() { return plane_.border_ ? plane_.border_->history() : speaker_.history(); }

  void on(const wire::Frame& frame) { links_.on_frame(now_, frame, *this, *this); }
  void on(input::Poll /*unused*/) { poll(); }

  void on(const input::Work& work) {
    if (plane_.border_) return plane_.border_->work(now_, *this, work.has_other_builds);
    plane_.table_.set_feeds_by_attributes(work.feeds_by_attributes);
    speaker_.set_memory_in_use(uint64_t{work.memory_kb} << 10);
    speaker_.drop_old_connections();
    VerdictPlayer player(work.verdicts);
    plane_.table_.set_rpki_digest(work.rpki_digest);
    plane_.table_.set_validator(validator_);
    if (validator_ == nullptr && work.rpki_digest != 0) plane_.table_.set_validator(&player);
    backbone_prefixes_ = speaker_.work(now_, work.backbone_allowance, *this);
    plane_.table_.set_validator(nullptr);
    if (speaker_.take_vouching_news()) links_.probe_pes_soon();
  }

  void on(const input::Resolve& wanted) {
    links_.resolve(now_, wanted.circuit, wanted.address);
    poll_links();
  }

  void on(const input::InheritNeighbours& inherited) { links_.inherit(now_, inherited.neighbours); }

  void on(const forwarding::BfdWord& word) { links_.on_gates_word(now_, word, *this); }

  void on(const input::Configure& change) {
    const auto former_interfaces = links_.interfaces();
    former_first_hops_ = first_hops_to_multihop_peers();
    plane_.config_ = change.config;
    plane_.table_.configure(change.router()->customer);
    with_bgp([&](auto& bgp) { bgp.configure(now_, change.config); });
    keeps_last_words_ = true;
    speaker_.poll_retired_peers(now_, *this);  // their circuits may be about to go
    former_first_hops_.clear();
    links_.configure(now_, change.config);
    for (const config::Packed::Circuit& circuit : change.config->circuits()) {
      if (former_interfaces->find(circuit.vni) == nullptr) plane_.table_.darken(circuit.vni);
    }
    forwarding::send_final_advertisements(*former_interfaces, *links_.interfaces(), *this);
    keeps_last_words_ = false;
    digest_last_frame();
    poll();
  }

  [[nodiscard]] std::map<IpAddress, routing::Adjacency> first_hops_to_multihop_peers() const {
    std::map<IpAddress, routing::Adjacency> hops;
    for (size_t index = 0; index < plane_.config_->neighbour_count(); ++index) {
      const config::Neighbour peer = plane_.config_->neighbour(index);
      if (peer.multihop == 0) continue;
      if (const auto hop = plane_.table_.first_hop_to(peer.address)) hops.emplace(peer.address, *hop);
    }
    return hops;
  }

  void on(const input::Restart& restart) {
    if (restart.outage) history().note_interruption(now_);
    links_.restart(now_);
    if (restart.outage) links_.relearn_static_bfd(now_);
    speaker_.set_awaits_next_hops(links_.is_relearning_next_hops());
    with_bgp([&](auto& bgp) { bgp.restart(now_, restart.outage, restart.told); });
    note_fault();
    poll();
  }

  void on(input::Resume resume) {
    history().note_interruption(now_);
    links_.resume(now_);
    with_bgp([&](auto& bgp) { bgp.resume(now_, resume.outage); });
    note_fault();
    poll();
  }

  void on(input::Announce /*unused*/) {
    history().note_interruption(now_);
    links_.announce(now_);
    poll();
  }

  void on(input::ShutDown /*unused*/) {
    links_.shut_down(now_);
    with_bgp([&](auto& bgp) { bgp.shut_down(now_); });
    poll();
  }

  void on(input::HostMemory memory) { speaker_.set_host_full(memory.full); }

  void on(input::EndHold hold) {
    history().note_interruption(now_);
    links_.end_hold(now_, hold.held_us * 1us);
    poll();
  }

  void on(input::DoubtGateway gateway) {
    links_.doubt_gateway(now_, gateway.address);
    poll();
  }

  void on(const input::PassOn& /*for the data plane*/) {}

  void on(const bgp::Clear& clear) {
    if (plane_.result_of(clear) != nullptr) return;
    std::vector<bgp::ClearResult>& recent = plane_.recent_clears_;
    if (recent.size() >= kRecentClears) recent.erase(recent.begin());
    with_bgp([&](auto& bgp) { recent.push_back(bgp.clear(now_, clear)); });
  }

  void note_fault() {
    plane_.discontinuity_id_ = static_cast<uint32_t>(
        mix(plane_.discontinuity_id_ + static_cast<uint64_t>(now_.time_since_epoch().count())));
    if (speaker_.fault() != kNever) links_.note_own_fault(speaker_.fault());
  }

  // The frame that has just been added, once it is filled.
  void keep_as_last_word(wire::Port port, Vni circuit, const std::optional<IpAddress>& peer) {
    if (keeps_last_words_) last_word_ = {circuit, peer, port, {}, now_ + LastWord::kInterval};
  }

  void repeat_last_words() {
    std::vector<LastWord>& words = plane_.last_words_;
    if (words.empty() || now_ < words.front().due_at) return;
    std::vector<LastWord> left;
    for (LastWord& word : words) {
      const forwarding::Interface* on = links_.interfaces()->find(word.circuit);
      const bool has_way = on != nullptr && (!word.peer || links_.hop_to_peer(*on, *word.peer, *this));
      if (has_way) continue;
      if (word.due_at <= now_) {
        Writer(add_to(word.peer ? out_.segments : out_.frames, word.port, word.frame.size()))
            .bytes(word.frame);
        word.due_at = now_ + LastWord::kInterval;
        --word.repeats;
      }
      if (word.repeats > 0) left.push_back(std::move(word));
    }
    std::ranges::stable_sort(left, {}, &LastWord::due_at);
    words = std::move(left);
  }

  void poll() {
    repeat_last_words();
    if (const auto& in_table = plane_.table_.remote_pes(); links_.pes().next_deadline(in_table) <= now_) {
      links_.probe_pes(now_, in_table, *this, speaker_.vouched_pes(now_));
      speaker_.set_silent_pes(now_, links_.pes().silent(), links_.pes().restarted());
    }
    if (links_.doubted_pes().next_deadline(speaker_.has_doubted_pes()) <= now_) {
      links_.probe_doubted_pes(now_, speaker_.doubted_pes(), plane_.table_.remote_pes(), *this);
      speaker_.set_dark_pes(now_, links_.doubted_pes().dark());
    }
    if (plane_.table_.ping_at() <= now_) {
      for (const Ipv4Address pe : plane_.table_.take_pes_to_ping(now_)) links_.ping(now_, pe, *this);
    }
    if (plane_.border_) {
      for (const Ipv4Address asbr : plane_.border_->take_asbrs_to_ping(now_)) links_.ping(now_, asbr, *this);
    }
    poll_links();
    with_bgp([&](auto& bgp) { bgp.poll(now_, *this); });
  }

  void poll_links() {
    links_.poll(now_, *this, *this);
    if (auto dead = links_.take_dead_next_hops()) speaker_.set_dead_next_hops(now_, *std::move(dead));
    tell_table_of_bfd();
  }

  void tell_table_of_bfd() {
    if (auto down = links_.take_bfd_down()) plane_.table_.set_bfd_down(*std::move(down));
  }

  // Routes follow a session's state only with the table's next walk, so a recovery waits for that too.
  void review_static_bfd() {
    tell_table_of_bfd();
    speaker_.set_awaits_next_hops(plane_.table_.is_revising() || links_.is_relearning_next_hops());
  }

  void on_segment(Vni circuit, const wire::IpPacket& packet) override {
    with_bgp([&](auto& bgp) {
      bgp.on_segment(now_, {circuit, packet.destination, packet.source, packet.ttl}, packet.payload,
                     &plane_.checks_);
    });
  }

  void on_answer_to_ping(Ipv4Address pe) override {
    plane_.border_ ? plane_.border_->note_answer_of(pe) : plane_.table_.note_answer_of(now_, pe);
  }

  void on_resolved(Vni circuit, const IpAddress& neighbour) override {
    with_bgp([&](auto& bgp) { bgp.on_resolved({circuit, neighbour}); });
  }
  void on_bfd(const routing::Adjacency& neighbour, bool up, bool by_packet) override {
    with_bgp([&](auto& bgp) { bgp.on_bfd(now_, {neighbour.circuit, neighbour.address}, up, by_packet); });
  }

  [[nodiscard]] std::optional<routing::Adjacency> first_hop_to(
      const IpAddress& multihop_peer) const override {
    const auto former = former_first_hops_.find(multihop_peer);
    if (former != former_first_hops_.end()) return former->second;
    return plane_.table_.first_hop_to(multihop_peer);
  }

  void on_bfd_event(const IpAddress& neighbour, forwarding::BfdEvent event) override {
    using enum bgp::Initiator;
    const auto down = [&](bgp::Initiator initiator, const char* reason) {
      history().add(now_, neighbour, bgp::ChangeKind::bfd_down, initiator, reason);
    };
    switch (event) {
      case forwarding::BfdEvent::up:
        return history().add(now_, neighbour, bgp::ChangeKind::bfd_up);
      case forwarding::BfdEvent::timed_out:
        return down(history().blame_for_silence(now_, neighbour, bgp::ChangeKind::bfd_up, path),
                    "nothing heard from the peer");
      case forwarding::BfdEvent::timed_out_at_peer:
        return down(history().blame_for_silence(now_, neighbour, bgp::ChangeKind::bfd_up, path),
                    "the peer heard nothing from us");
      case forwarding::BfdEvent::down_at_peer:
        return down(peer, "the peer signalled Down");
      case forwarding::BfdEvent::disabled_at_peer:
        return down(peer, "the peer signalled AdminDown");
      case forwarding::BfdEvent::disabled:
        return down(operations, "no longer configured");
      case forwarding::BfdEvent::ended_with_bgp:
        return down(peer, "the peer ended it with the BGP session");
    }
  }

  [[nodiscard]] bool is_bgp_next_hop(const routing::Adjacency& adjacency) const override {
    // A route that is yet to be relearned may name one that the last sandbox had found dead.
    const forwarding::Neighbour* known =
        speaker_.is_relearning() ? links_.find_neighbour(adjacency.circuit, adjacency.address) : nullptr;
    return (known != nullptr && known->is_dead()) || plane_.table_.is_third_party_next_hop(adjacency);
  }

  [[nodiscard]] forwarding::BgpStanding bgp_with(const routing::Adjacency& neighbour) const override {
    return standing_with(plane_, neighbour);
  }

  MutableBytes add_frame(wire::Port port, size_t size) override {
    const MutableBytes room = add_to(out_.frames, port, size);
    keep_as_last_word(port, port.vni, std::nullopt);
    return room;
  }

  [[nodiscard]] size_t ways(Vni circuit, const IpAddress& remote) const override {
    const forwarding::Interface* on = links_.interfaces()->find(circuit);
    return on != nullptr ? links_.ways_to_peer(*on, remote) : 1;
  }

  // A segment for a peer that is unresolved is lost, and sent again on_resolved().
  MutableBytes add_segment(const bgp::Envelope& envelope, size_t size) override {
    const forwarding::Interface* on = links_.interfaces()->find(envelope.circuit);
    const auto hop =
        on == nullptr ? std::nullopt : links_.hop_to_peer(*on, envelope.remote, *this, {envelope.detours});
    const Family family = envelope.local.family;
    const size_t frame_size = wire::kEthernetHeaderBytes + wire::ip_header_bytes(family) + size;
    Discard nowhere;
    if (!hop) return add_to(nowhere, {envelope.circuit}, size);
    const forwarding::MultihopPeer* multihop =
        on->core ? nullptr : links_.interfaces()->multihop_peer(envelope.remote);
    const uint8_t ttl = multihop != nullptr ? multihop->ttl : envelope.ttl;
    Writer frame(add_to(out_.segments, hop->port, frame_size));
    keep_as_last_word(hop->port, envelope.circuit, envelope.remote);
    wire::write_ethernet(frame, {hop->to, hop->from, wire::ether_type(family)});
    wire::write_ip(frame, {envelope.local, envelope.remote, wire::Protocol::tcp, ttl, wire::kNetworkControl},
                   size);
    return frame.extend(size);
  }

  // A segment is digested before that, so a follower need seal only what it keeps.
  void seal(const tcp::Tuple& tuple, MutableBytes segment, std::string_view md5_key) override {
    digest(XXH3_64bits_withSeed(last_frame_.data(), last_frame_.size(),
                                XXH3_64bits(md5_key.data(), md5_key.size())));
    is_last_frame_digested_ = true;
    if (!plane_.is_replaying_ || last_word_) tcp::seal(tuple, segment, md5_key);
  }

  MutableBytes add_to(wire::FrameSink& sink, wire::Port port, size_t size) {
    digest_last_frame();
    digest(wire::digest(port));
    last_frame_ = sink.add_frame(port, size);
    return last_frame_;
  }

  void digest_last_frame() {
    if (!std::exchange(is_last_frame_digested_, false) && !last_frame_.empty())
      digest(XXH3_64bits(last_frame_.data(), last_frame_.size()));
    if (last_word_) {
      last_word_->frame = copy_of(last_frame_);
      plane_.last_words_.push_back(*std::exchange(last_word_, std::nullopt));
    }
    last_frame_ = {};
  }

  void digest(uint64_t value) { plane_.sent_digest_ = mix(plane_.sent_digest_ + value + 1); }

  ControlPlane& plane_;
  forwarding::Links& links_;
  bgp::Speaker& speaker_;
  Time now_;
  Output out_;
  routing::OriginValidator* validator_;
  // While a config is applied. It may remove a multihop peer together with the route that its Cease needs.
  std::map<IpAddress, routing::Adjacency> former_first_hops_;
  bool keeps_last_words_ = false;
  MutableBytes last_frame_;
  bool is_last_frame_digested_ = false;
  std::optional<LastWord> last_word_;  // if that frame is one
  uint32_t backbone_prefixes_ = 0;
};

ControlPlane::ControlPlane(std::shared_ptr<const config::Packed> config, routing::Table table, uint64_t seed)
    : config_(std::move(config)),
      table_(std::move(table)),
      links_(config_, mix(seed)),
      speaker_(table_, config_, seed),
      discontinuity_id_(static_cast<uint32_t>(mix(~seed))) {
  if (config_->outline().border()) border_ = std::make_unique<border::Border>(config_, seed);
}

uint32_t ControlPlane::apply(Time time, const Input& input, Output out, routing::OriginValidator* validator) {
  // Nobody tells a sandbox that its host has stalled, but its timers show it, and in every copy alike.
  if (time - progress_.time > kUsualLateness) {
    const Duration late = time - std::clamp(next_deadline(), progress_.time, time);
    const bool sends_bfd = links_.has_bfd() && !links_.is_bfd_at_gate();
    if (late > kUsualLateness && late >= (sends_bfd ? tolerated_silence(*config_) : kHoldSilence))
      (border_ ? border_->history() : speaker_.history()).note_interruption(time);
  }
  progress_ = {progress_.inputs + 1, time};
  table_.set_time(time);
  return Step(*this, time, out, validator).run(input);
}

const bgp::Session* ControlPlane::session_with(const routing::Adjacency& neighbour) const {
  return border_ ? border_->session_with(neighbour.address.v4())
                 : speaker_.session_with({neighbour.circuit, neighbour.address});
}

std::vector<fib::BfdEntry> ControlPlane::bfd_entries() const { return links_.bfd_entries(View(*this)); }

const bgp::ClearResult* ControlPlane::result_of(const bgp::Clear& clear) const {
  const auto found = std::ranges::find(recent_clears_, clear.request, &bgp::ClearResult::request);
  return found == recent_clears_.end() ? nullptr : &*found;
}

// A difference in the routes or timers would show in the frames sooner or later; this shows it sooner.
uint64_t ControlPlane::digest() const {
  const auto deadline = static_cast<uint64_t>(next_deadline().time_since_epoch().count());
  return mix(mix(mix(sent_digest_ + routes()) + table_.prefixes()) + deadline);
}

MutableBytes Discard::add_frame(wire::Port /*port*/, size_t size) {
  thread_local Buffer room;
  if (room.size() < size) room.resize(size);
  return MutableBytes(room).first(size);
}

}  // namespace perch::sandbox
