// The part of the Fabric that measures what each link loses on its way here, by the gaps in the peer's
// sequence numbers. A peer that is busy or paused leaves no gaps, and what this node's own socket has dropped
// is not counted.
//
// A lossy link goes on carrying heartbeats when no customer uses it any more, so that it is known to be lossy
// for as long as it is.

#include <spdlog/spdlog.h>

#include "node/fabric.h"

namespace perch::node {
namespace {

constexpr Duration kSampleInterval = 50ms;

}  // namespace

void Fabric::count_arrival(Time now, Link& link, const wire::FabricHeader& header) {
  PathLoss& loss = link.loss_;
  const uint64_t number = header.sequence / 2;
  if (!wire::counts_for_loss(header.sequence)) {
    // Between two "gones" in a row lies an even number that was never sent.
    if (header.kind != wire::BundleKind::gone || header.sequence == 0) return;
    if (number < loss.highest) --loss.missing;
    loss.highest = std::max(loss.highest, number);
    return;
  }
  if (number > loss.highest) {
    const uint64_t skipped = loss.highest == 0 ? 0 : number - loss.highest - 1;
    loss.had_outage |= skipped > 1 && now - loss.arrived_at >= doubt_after();
    loss.missing += static_cast<int64_t>(skipped);
    loss.spell.on_arrival(loss.arrived_at, skipped);
    loss.highest = number;
  } else {
    --loss.missing;  // it was only overtaken
    loss.spell.on_overtaken();
  }
  if (now - loss.arrived_at >= ownership::kDownAfter) loss.arriving_since = now;
  loss.arrived_at = now;
  ++loss.arrived;
}

void Fabric::sample_losses(Time now) {
  if (now < sampled_at_ + kSampleInterval) return;
  const Time previous = std::exchange(sampled_at_, now);
  // What has been overtaken may still be waiting in a socket.
  const bool is_own_fault = socket_.has_overflowed(now) || own_stall(now) > kSampleInterval ||
                            !socket_.has_read_up_to(std::max(previous, now - kSampleInterval));
  for (const auto& [incarnation, link] : links_) {
    PathLoss& loss = link->loss_;
    if (loss.arrived > 0 && !is_own_fault) {
      loss.meter.add(loss.arrived, std::max<int64_t>(loss.missing, 0));
      if (loss.had_outage && loss.missing > 0) loss.flaps.note_return(now);
    }
    if (is_own_fault) loss.spell.end();
    loss.arrived = loss.missing = 0;
    loss.had_outage = false;

    const Grade grade = std::max(loss.meter.grade(), loss.flaps.grade(now));
    const Grade before = std::exchange(loss.grade, grade);
    has_new_verdict_ |= grade != before;
    if ((grade >= Grade::flapping) != (before >= Grade::flapping))
      spdlog::warn("event=peer_{} peer={}", grade >= Grade::flapping ? "lossy" : "sound",
                   link->peer_.endpoint.address);
  }
}

void Fabric::judge_spell(Time now, Link& link) {
  PathLoss& loss = link.loss_;
  if (link.is_busy_) loss.spell.end();
  const bool is_over = loss.spell.is_one_outage() && link.liveness_ == ownership::Liveness::up;
  const bool is_heavy = loss.spell.is_on() && !is_over && now - loss.spell.since() >= doubt_after() &&
                        link.liveness_ < ownership::Liveness::down;
  if (std::exchange(loss.is_heavy, is_heavy) != is_heavy) note_change(link);
}

ownership::Loss Fabric::loss(Incarnation peer) const {
  const Link* link = find(peer);
  if (link == nullptr) return {};
  const PathLoss& loss = link->loss_;
  const Time now = network_.now();
  const bool is_heavy = loss.is_heavy && loss.spell.is_on();
  return {is_heavy ? std::max(now - loss.spell.since() - own_stall(now), Duration{}) : Duration{},
          loss.grade == Grade::clean && loss.spell.is_long_over()};
}

// The handover that gives a lossy link up has to cross it, several times and within milliseconds. A signal
// may come twice, so each is sent again in more datagrams.
void Fabric::repeat_signals() {
  constexpr int kRepeats = 8;
  for (int repeat = 0; repeat < kRepeats; ++repeat) {
    for (const auto& [peer, customer, bytes] : repeats_) {
      if (const auto link = links_.find(peer); link != links_.end())
        std::ranges::copy(bytes,
                          add(*link->second, {wire::RecordKind::signal, customer}, bytes.size()).begin());
    }
    batcher_.flush();
  }
  repeats_.clear();
}

}  // namespace perch::node
