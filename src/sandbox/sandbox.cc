#include "sandbox/sandbox.h"

#include "base/prefetch.h"
#include "forwarding/publisher.h"
#include "sandbox/awaited.h"
#include "sandbox/copy.h"
#include "sandbox/state.h"
#include "sandbox/verdicts.h"
#include "tcp/mss_clamp.h"

namespace perch::sandbox {
namespace {

// Counts the control plane's frames on their way out.
class CountingSink final : public wire::FrameSink {
 public:
  CountingSink(forwarding::Forwarder& forwarder, wire::FrameSink& next)
      : forwarder_(forwarder), next_(next) {}

  MutableBytes add_frame(wire::Port port, size_t size) override {
    forwarder_.count_control_sent(port.vni, size);
    return next_.add_frame(port, size);
  }

 private:
  forwarding::Forwarder& forwarder_;
  wire::FrameSink& next_;
};

routing::Table table_for(const config::Customer& customer) {
  routing::Table table;
  table.configure(customer);
  return table;
}

// No longer than it is relearning, as the gate then sweeps whatever has been left out.
bool awaits_next_hops(const ControlPlane& control) {
  return control.speaker().awaits_next_hops() && control.speaker().is_relearning();
}

// Routes follow a session's state only with the table's next walk.
bool awaits_static_bfd(const ControlPlane& control) {
  return awaits_next_hops(control) &&
         (control.table().is_revising() || control.links().is_relearning_static_bfd());
}

// A forwarding::Publisher may have left them out of an overlay.
void log_static_routes(const config::Packed& config, routing::FibLog& log) {
  for (const config::StaticRoute& route : config.static_routes()) {
    if (!route.via.empty() || route.distance > config::kEbgpDistance) log.add_route(route.prefix);
  }
}

}  // namespace

uint32_t Sandbox::State::apply(Time time, const Input& input, Output out,
                               routing::OriginValidator* validator) {
  // The targets decide which routes allow transit between PEs.
  const auto* change = std::get_if<input::Configure>(&input);
  if (change != nullptr &&
      !std::ranges::equal(change->config->route_targets(), control.config()->route_targets()))
    fib_log.add_route(forwarding::kEveryRoute);
  CountingSink frames(forwarder, out.frames);
  CountingSink segments(forwarder, out.segments);
  // Each of these holds only while the one before it does, so the array falls whenever one of them ends.
  const auto relearning = [this] {
    return std::array{control.speaker().is_relearning(), awaits_next_hops(control),
                      awaits_static_bfd(control)};
  };
  const auto was_relearning = relearning();
  const uint32_t backbone_prefixes = control.apply(time, input, {frames, segments}, validator);
  if (relearning() < was_relearning) log_static_routes(*control.config(), fib_log);
  if (change != nullptr) forwarder.configure();
  if (const auto* passed = std::get_if<input::PassOn>(&input)) {
    forwarder.set_waiting(time, passed->packets);
    has_packets_passed_on = true;
  }
  return backbone_prefixes;
}

uint32_t Sandbox::State::journal_and_apply(Time now, const Input& input, Output out) {
  take_queue(out);
  return take(now, input, out);
}

// Each by the time of its arrival, so that round trips are measured without the wait.
void Sandbox::State::take_queue(Output out) {
  if (queue.empty()) return;
  prefetch_between(this, this + 1);
  queue.drain([&](Time at, const wire::Frame& frame) { take(at, frame, out); });
}

uint32_t Sandbox::State::take(Time now, const Input& input, Output out) {
  const Time time = clock(now);
  if (rpki != nullptr && rpki->vrps) misses_vrps_until = {};
  journal.add(control.progress(), time, input);
  const uint32_t backbone_prefixes = apply(time, input, out);
  forwarder.release_waiting(time, out.frames);
  return backbone_prefixes;
}

uint32_t Sandbox::State::work_and_validate(Time now, input::Work work, Output out) {
  const Time time = clock(now);
  const Progress before = control.progress();
  VerdictRecorder recorder(*vrps());
  misses_vrps_until = {};
  const uint32_t backbone_prefixes = apply(time, work, out, &recorder);
  work.verdicts = std::move(recorder).finish();
  journal.add(before, time, std::move(work));
  forwarder.release_waiting(time, out.frames);
  return backbone_prefixes;
}

Sandbox::Sandbox(Time now, const config::Router& config, uint64_t seed)
    : state_(std::make_unique<State>(std::make_shared<const config::Packed>(config),
                                     table_for(config.customer), seed)) {
  state_->set_clock(now, kBirth);
}

Sandbox::Sandbox(std::unique_ptr<State> state) : state_(std::move(state)) {}

Sandbox::~Sandbox() = default;

void Sandbox::on_frame(Time now, const wire::Frame& frame, wire::FrameSink& answer, Output out) {
  admit(now, frame, answer, out);
  take_queue(out);
}

std::optional<Urgency> Sandbox::admit(Time now, const wire::Frame& frame, wire::FrameSink& answer,
                                      Output out) {
  using Kind = forwarding::Referral::Kind;
  const forwarding::Referral referral = state_->forwarder.on_frame(state_->clock(now), frame, answer);
  if (referral.kind == Kind::control) {
    Urgency urgency = urgency_of(frame.bytes);
    if (urgency == Urgency::other && links().is_routine_reply(frame)) urgency = Urgency::keepalive;
    if (urgency < Urgency::exchange) {
      state_->queue.push(now, frame);
      if (!state_->queue.is_full()) return urgency;
      take_queue(out);
      return Urgency::other;
    }
    // Our TCP knows only the configured MTU. The host clamps our own SYNs as they leave.
    const size_t mtu = out.frames.path_mtu(frame.port.via);
    Buffer clamped = tcp::exceeds_mss(frame.bytes, mtu) ? copy_of(frame.bytes) : Buffer();
    tcp::clamp_mss(clamped, mtu);
    state_->journal_and_apply(now, wire::Frame{frame.port, clamped.empty() ? frame.bytes : Bytes(clamped)},
                              out);
    return urgency;
  }
  if (referral.kind == Kind::moved) {
    state_->journal_and_apply(now, wire::Frame{frame.port, frame.bytes.first(wire::kEthernetHeaderBytes)},
                              out);
  } else if (referral.kind == Kind::resolve) {
    state_->journal_and_apply(now, input::Resolve{referral.circuit, referral.address}, out);
  }
  return std::nullopt;
}

bool Sandbox::has_queue() const { return !state_->queue.empty(); }

void Sandbox::take_queue(Output out) { state_->take_queue(out); }

void Sandbox::drop_queue() { state_->queue = {}; }

void Sandbox::configure(Time now, const config::Router& config, Output out) {
  state_->journal_and_apply(now,
                            input::Configure{std::make_shared<const config::Packed>(config),
                                             std::make_shared<const config::Router>(config)},
                            out);
}

void Sandbox::poll(Time now, Output out) {
  take_queue(out);
  if (state_->control.next_deadline() <= state_->clock(now))
    state_->journal_and_apply(now, input::Poll{}, out);
}

Time Sandbox::next_deadline() const { return state_->for_host(state_->control.next_deadline()); }

Time Sandbox::next_urgent_deadline() const {
  return state_->for_host(state_->control.next_urgent_deadline());
}

uint32_t Sandbox::work(Time now, uint32_t backbone_allowance, Output out, bool room_for_feeds,
                       bool has_other_builds) {
  take_queue(out);
  if (!has_work(backbone_allowance > 0)) return 0;
  // What we allocate for our own ends is the host's to bear, and must not cost the customer a session.
  const Summary used = summary();
  const uint64_t memory_bytes = used.memory_bytes - used.overhead_bytes;
  // The host has planned for no more than the customer's limit, though.
  room_for_feeds &= memory_bytes + state_->control.table().feed_index_bytes() <=
                    uint64_t{config().outline().customer.limits.memory_mb} << 20;
  const input::Work work{.backbone_allowance = backbone_allowance,
                         .memory_kb = static_cast<uint32_t>(memory_bytes >> 10),
                         .feeds_by_attributes = room_for_feeds,
                         .rpki_digest = state_->rpki_digest(),
                         .has_other_builds = has_other_builds};
  return state_->vrps() != nullptr ? state_->work_and_validate(now, work, out)
                                   : state_->journal_and_apply(now, work, out);
}

bool Sandbox::has_work(bool with_backbone_allowance) const {
  if (state_->needs_vrps() && state_->rpki->is_loading) return false;
  if (state_->control.table().rpki_digest() != state_->rpki_digest()) return true;
  return state_->control.with_bgp([&](const auto& bgp) { return bgp.has_work(with_backbone_allowance); });
}

bool Sandbox::suits_other_builds() const {
  const border::Border* border = state_->control.border();
  return border == nullptr || !border->rib().has_open_indexes();
}

void Sandbox::use_rpki(const rpki::Snapshot& snapshot) {
  // The last host's data would have lasted so long by default (RFC 8210, 6).
  constexpr Duration kDataLasts = 2h;
  state_->rpki = &snapshot;
  state_->misses_vrps_until = state_->control.progress().time + kDataLasts;
}

void Sandbox::resume(Time now, Duration outage, Output out) {
  state_->forget_packets_passed_on();
  // The gate has kept data frames waiting, for a second at most.
  state_->forwarder.expect_late_frames(state_->clock(now), std::min<Duration>(outage, 1s));
  state_->journal_and_apply(now, input::Resume{outage}, out);
}

void Sandbox::begin_hold(Time now, Duration longest) {
  state_->forwarder.expect_late_frames(state_->clock(now), longest);
}

void Sandbox::pass_on_waiting_packets(Time now) {
  if (state_->forwarder.waiting().empty()) return;
  const Time time = state_->clock(now);
  const Input input = input::PassOn{state_->forwarder.waiting()};
  state_->journal.add(state_->control.progress(), time, input);
  Discard nowhere;
  state_->apply(time, input, {nowhere, nowhere});
}

void Sandbox::end_hold(Time now, Duration held, bool takes_over, Output out) {
  state_->has_packets_passed_on = false;
  state_->forwarder.expect_late_frames(state_->clock(now), takes_over ? 2 * held : held);
  if (takes_over) state_->forwarder.refill_policers(held);
  if (state_->control.links().has_bfd())
    state_->journal_and_apply(now, input::EndHold{static_cast<uint32_t>(held / 1us)}, out);
}

void Sandbox::inherit_neighbours(Time now, std::vector<fib::Neighbour> neighbours, Output out) {
  if (!neighbours.empty())
    state_->journal_and_apply(now, input::InheritNeighbours{std::move(neighbours)}, out);
}

void Sandbox::on_bfd_word(Time now, forwarding::BfdWord word, Output out) {
  state_->journal_and_apply(now, std::move(word), out);
}

const forwarding::Links& Sandbox::links() const { return state_->control.links(); }

std::vector<fib::BfdEntry> Sandbox::bfd_entries() const { return state_->control.bfd_entries(); }

void Sandbox::doubt_gateway(Time now, Ipv4Address gateway, Output out) {
  if (state_->control.links().relies_on_gateway(gateway))
    state_->journal_and_apply(now, input::DoubtGateway{gateway}, out);
}

void Sandbox::restart(Time now, std::optional<Duration> outage, Output out,
                      const std::optional<bgp::ToldPeers>& told) {
  state_->diverged = false;
  state_->forget_packets_passed_on();
  state_->journal_and_apply(now, input::Restart{outage, told}, out);
}

void Sandbox::announce(Time now, Output out) { state_->journal_and_apply(now, input::Announce{}, out); }

void Sandbox::shut_down(Time now, Output out) { state_->journal_and_apply(now, input::ShutDown{}, out); }

bool Sandbox::has_taken_leave() const {
  return state_->control.with_bgp([&](const auto& bgp) { return bgp.has_taken_leave(); });
}

void Sandbox::set_host_full(Time now, bool full, Output out) {
  if (full != state_->control.speaker().is_host_full())
    state_->journal_and_apply(now, input::HostMemory{full}, out);
}

Result<bool> Sandbox::send_echo(Time now, const forwarding::Echo& echo, Output out) {
  const auto referral = state_->forwarder.send_echo(state_->clock(now), echo, out.frames);
  if (!referral) return referral.error();
  if (referral->kind != forwarding::Referral::Kind::resolve) return true;
  state_->journal_and_apply(now, input::Resolve{referral->circuit, referral->address}, out);
  return false;
}

std::optional<forwarding::EchoAnswer> Sandbox::answer_to(uint32_t token) const {
  auto answer = state_->forwarder.answer_to(token);
  if (answer) answer->at -= state_->clock_offset;
  return answer;
}

void Sandbox::forget_echo(uint32_t token) { state_->forwarder.forget_echo(token); }

void Sandbox::on_lookup(Time now, const fib::Lookup& lookup) {
  state_->forwarder.on_lookup(state_->clock(now), lookup);
}

void Sandbox::forget_gate_routes() { state_->forwarder.forget_gate_routes(); }

bool Sandbox::has_gate_route_since(Time since, const IpAddress& address) const {
  const auto* route = state_->forwarder.gate_route(state_->clock(since), address);
  return route != nullptr && route->told_at >= state_->clock(since);
}

bool Sandbox::has_journal() const { return !state_->journal.empty(); }

Buffer Sandbox::take_journal(Time now, bool with_counters) {
  Outcome outcome{state_->control.digest(), state_->clock(now)};
  outcome.has_bad_segments = state_->control.take_bad_segments();
  if (with_counters) outcome.meters = state_->forwarder.meters();
  return state_->journal.close(state_->control.progress(), outcome);
}

Result<> Sandbox::replay(Time now, Bytes batch) {
  State& state = *state_;
  if (state.diverged) return fail("the copy has diverged from its owner");
  auto read = read_batch(batch);
  if (!read) return read.error();
  if (read->start != state.control.progress()) {
    return fail("a batch that follows input {} does not fit a copy at input {}", read->start.inputs,
                state.control.progress().inputs);
  }
  state.forwarder.forget_waiting();
  Discard nowhere;
  state.control.replay(read->outcome.has_bad_segments, [&] {
    for (const auto& [time, input] : read->inputs) state.apply(time, input, {nowhere, nowhere});
  });
  Outcome& outcome = read->outcome;
  state.set_clock(now, outcome.clock);
  state.diverged = outcome.digest != state.control.digest() ||
                   (outcome.meters && !state.forwarder.set_meters(std::move(*outcome.meters)));
  if (state.diverged)
    return fail("the copy diverged from its owner by input {}", state.control.progress().inputs);
  return Ok{};
}

routing::FibLog& Sandbox::fib_log() { return state_->fib_log; }

forwarding::FibSource Sandbox::fib_source(Time now) const {
  return {state_->control.table(),
          state_->control.links(),
          state_->fib_log,
          state_->clock(now),
          awaits_next_hops(state_->control),
          awaits_static_bfd(state_->control),
          awaited_by(state_->control),
          state_->control.speaker().is_relearning()};
}

std::unique_ptr<CopySender> Sandbox::start_copy() { return std::make_unique<CopySender>(*this); }

const config::Packed& Sandbox::config() const { return *state_->control.config(); }

Summary Sandbox::summary() const {
  const ControlPlane& control = state_->control;
  const bgp::Summary bgp = control.bgp_summary();
  return {.revision = bgp.revision,
          .routes = control.routes(),
          .memory_bytes = sizeof(State) + control.table().allocated_bytes() + bgp.memory_bytes +
                          control.links().memory_bytes(),
          .overhead_bytes = control.table().overhead_bytes() + bgp.monitor_bytes,
          .packets = state_->forwarder.meters().forwarded,
          .sessions = bgp.sessions,
          .established = bgp.established,
          .recovering = bgp.recovering,
          .relearning = bgp.relearning};
}

Cost Sandbox::spent() const { return state_->control.spent(); }

uint32_t Sandbox::resets() const {
  return state_->control.with_bgp([&](const auto& bgp) { return bgp.resets(); });
}

bgp::SessionStates Sandbox::session_states() const {
  return state_->control.with_bgp([&](const auto& bgp) { return bgp.session_states(); });
}

std::vector<uint32_t> Sandbox::session_digests() const {
  return state_->control.with_bgp([&](const auto& bgp) { return bgp.session_digests(); });
}

std::vector<bgp::PeerStatistics> Sandbox::peer_statistics(Time now) const {
  return state_->control.with_bgp([&](const auto& bgp) { return bgp.peer_statistics(clock(now)); });
}

const bgp::SessionHistory& Sandbox::session_history() const { return state_->control.history(); }

Time Sandbox::clock(Time now) const { return state_->clock(now); }

std::vector<Ipv4Address> Sandbox::failing_gateways() const {
  return state_->control.links().failing_gateways();
}
bool Sandbox::lacks_gateway() const { return state_->control.links().lacks_gateway(); }

std::vector<Ipv4Address> Sandbox::refusing_pes(Time now) const {
  return state_->forwarder.refusing_pes(clock(now));
}

Counts Sandbox::counts() const {
  const forwarding::Meters& meters = state_->forwarder.meters();
  Counts counts{meters.forwarded, state_->control.bgp_summary().sessions_lost};
  for (const auto& [reason, count] : meters.drops) {
    if (raw(reason) < counts.drops.size()) counts.drops[raw(reason)] = count;
  }
  return counts;
}

bool Sandbox::dismantle() { return state_->control.dismantle(); }

}  // namespace perch::sandbox
