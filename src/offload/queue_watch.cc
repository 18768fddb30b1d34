#include "offload/queue_watch.h"

#include <algorithm>
#include <functional>
#include <utility>

#include <spdlog/spdlog.h>

#include "runtime/system.h"

namespace perch::offload {
namespace {

using Sample = ShareControl::Sample;

// With fewer in a sample, whatever fills the core's queue is not this node's.
constexpr uint64_t kLeastPackets = 300;

uint64_t take_growth(const uint64_t& counter, uint64_t& seen) {
  const uint64_t value = fib::once(counter);
  return value - std::exchange(seen, value);
}

}  // namespace

QueueWatch::QueueWatch(std::span<fib::Lane> lanes)
    : lanes_(lanes), cores_(lanes.size()), thread_(std::bind_front(&QueueWatch::run, this)) {}

void QueueWatch::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "queues");
  if (!runtime::ask_for_real_time()) runtime::ask_for_short_turns();
  Time sampled_at = runtime::monotonic_now();
  Time measured_at = sampled_at;
  while (!stop.stop_requested()) {
    std::this_thread::sleep_for(ShareControl::kInterval);
    const Time now = runtime::monotonic_now();
    sample(now - std::exchange(sampled_at, now));
    if (now >= measured_at + 1s) measure(now - std::exchange(measured_at, now));
  }
}

void QueueWatch::sample(Duration span) {
  std::vector<Sample> samples(cores_.size(), {.span = span});
  for (size_t i = 0; i < cores_.size(); ++i) {
    const uint64_t shed = take_growth(lanes_[i].shed, cores_[i].shed);
    samples[i].packets = take_growth(lanes_[i].packets, cores_[i].packets);
    samples[i].shed = std::min(shed, samples[i].packets);  // the two are not read at one instant
  }
  read_queues(samples);
  bool is_overloaded = false;
  for (size_t i = 0; i < cores_.size(); ++i) {
    ShareControl& control = cores_[i].control;
    const double before = control.rate();
    control.on_sample(samples[i]);
    is_overloaded |= control.is_overloaded();
    const double rate = control.rate();
    if (rate == before) continue;
    std::atomic_ref(lanes_[i].packet_cost).store(rate == 0 ? 0 : static_cast<fib::Nanos>(1e9 / rate));
    if (before == 0) spdlog::warn("event=overloaded core={} share_pps={:.0f}", i, rate);
  }
  is_overloaded_ = is_overloaded;
}

// The files take the kernel long to write, so each is read only while it can matter.
void QueueWatch::read_queues(std::span<Sample> samples) {
  const auto is_busy = [](const Sample& sample) { return sample.packets >= kLeastPackets; };
  const auto queues_before = std::exchange(queues_, {});
  if (std::ranges::any_of(samples, is_busy))
    queues_ = parse_queue_counters(softnet_.read(), softirqs_.read());
  for (const auto& [core, counters] : queues_) {
    const auto before = queues_before.find(core);
    if (before == queues_before.end() || core >= samples.size() || !is_busy(samples[core])) continue;
    samples[core].polls = counters.polls - before->second.polls;
    samples[core].polled =
        std::max<uint64_t>(counters.processed - before->second.processed, samples[core].packets);
    samples[core].has_overflowed = counters.dropped != before->second.dropped;
  }

  const auto times_before = std::exchange(times_, {});
  if (std::ranges::any_of(samples, &Sample::has_full_polls) || std::ranges::any_of(samples, &Sample::shed))
    times_ = parse_core_times(stat_.read());
  for (const auto& [core, times] : times_) {
    const auto before = times_before.find(core);
    if (before == times_before.end() || core >= samples.size()) continue;
    samples[core].has_idled = times.idle != before->second.idle;
    samples[core].has_run_threads = times.threads != before->second.threads;
  }
}

void QueueWatch::measure(Duration span) {
  const auto before = std::exchange(measured_times_, parse_core_times(stat_.read()));
  Duration most{};
  for (const auto& [core, times] : measured_times_) {
    if (core >= cores_.size()) continue;
    const uint64_t packets = take_growth(cores_[core].packets, cores_[core].packets_at_measure);
    if (packets >= kLeastPackets * (span / ShareControl::kInterval) && before.contains(core))
      most = std::max<Duration>(most, (times.interrupts - before.at(core).interrupts) * 10ms);
  }
  busy_share_ = std::min(1.0 * most / span, 1.0);
}

}  // namespace perch::offload
