#include "sandbox/snapshot.h"

namespace perch::sandbox {
namespace {

using WaitingPackets = std::vector<forwarding::WaitingPacket>;

}  // namespace

Snapshot Snapshot::of(Time now, const Sandbox::State& source) {
  Snapshot snapshot;
  TaggedSaver out(snapshot.state, TaggedSaver::Fields::critical);
  out.collect_attachments(snapshot.attachments);
  out(source.clock(now), source.control,
      source.has_packets_passed_on ? source.forwarder.waiting() : WaitingPackets());
  out.advisory(source.forwarder.meters());
  return snapshot;
}

Result<> Snapshot::restore(Time now, Bytes state, const Attachments& attachments, Sandbox::State& target) {
  TaggedLoader in(state, &attachments);
  const auto clock = in.get<Time>();
  in(target.control);
  const auto passed_on = in.get<WaitingPackets>();
  // A meter that the source's build lacks stays as it is in a new sandbox.
  forwarding::Meters meters = target.forwarder.meters();
  in.advisory(meters);
  in.require(target.control.progress().time <= clock && clock < kEndOfTime);
  in.require(in.ok() && target.forwarder.set_meters(std::move(meters)));
  if (!in.finish()) return fail("the sandbox's state is refused: {}", to_string(in.refusal()));
  target.set_clock(now, clock);
  target.has_packets_passed_on = !passed_on.empty();
  if (target.has_packets_passed_on) target.forwarder.set_waiting(clock, passed_on);
  return Ok{};
}

Buffer save_config(const config::Packed& config) {
  Buffer bytes(1);
  TaggedSaver out(bytes);
  out(config.unpack());
  bytes.front() = raw(out.needed());
  return bytes;
}

Result<std::shared_ptr<const config::Packed>> load_config(Bytes bytes, Formats spoken) {
  Reader in(bytes);
  if (const uint8_t needed = in.u8(); needed > raw(spoken.newest))
    return fail("the sandbox's config needs format {}, and we speak {}", needed, to_string(spoken));
  const auto router = load_tagged<config::Router>(in.rest());
  if (!router || !is_complete(*router)) return fail("the sandbox's config is malformed");
  return std::make_shared<const config::Packed>(*router);
}

}  // namespace perch::sandbox
