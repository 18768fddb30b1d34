#include "lab/speakers/trunk.h"

#include "base/archive.h"
#include "lab/speakers/peer.h"

namespace perch::lab {
namespace {

using Kind = TrunkFrame::Kind;

constexpr size_t kHeaderBytes = 18;
constexpr Duration kRepeatAfter = 200ms;

}  // namespace

std::optional<TrunkFrame> parse_trunk_frame(Bytes bytes) {
  Reader in(bytes);
  TrunkFrame frame{Kind{in.u8()}, in.u32(), in.u32(), in.u8(), in.u64()};
  frame.body = in.take(in.remaining());
  return in.ok() && is_reflector(frame.reflector) ? std::optional(frame) : std::nullopt;
}

Trunk::Trunk(ShardContext& context, const CustomerPlan& near, const CustomerPlan& far)
    : context_(context),
      near_(near),
      far_(far),
      hold_time_(std::max(context.plan.scenario().hold_s * 1s, 3s)) {}

void Trunk::send(Kind kind, PeerIndex reflector, Bytes body) {
  Switch& its_switch = *context_.switches[SwitchId{near_.name.site, switch_of(reflector)}.index()];
  const Endpoint to = context_.underlay[far_.name.site].shards[far_.shard].reflectors[reflector];
  Writer out(its_switch.add_frame(to, kBackboneVni, kHeaderBytes + body.size()));
  out.u8(raw(kind));
  out.u32(near_.index);
  out.u32(far_.index);
  out.u8(static_cast<uint8_t>(reflector));
  out.u64(packets_sent_);
  out.bytes(body);
}

void Trunk::send_packet(PeerIndex reflector, Bytes packet) {
  send(Kind::packet, reflector, packet);
  ++packets_sent_;
}

void Trunk::send_routes(Time now, RouteNews routes) {
  batch_ = {batch_.number + 1, std::move(routes)};
  send_at_ = now + kRepeatAfter;
  send(Kind::routes, turn_, save(batch_));
}

RouteNews Trunk::on_frame(Time now, const TrunkFrame& frame) {
  count_packets(now, frame);
  if (frame.kind == Kind::acknowledgement && !idle() && load<uint64_t>(frame.body) == batch_.number) {
    acknowledged_ = batch_.number;
    send_at_ = now + hold_time_ / 3;
    hold_deadline_ = now + hold_time_;
    expired_ = false;
  }
  std::optional<Batch> batch = frame.kind == Kind::routes ? load<Batch>(frame.body) : std::nullopt;
  if (!batch) return {};
  send(Kind::acknowledgement, frame.reflector, save(batch->number));
  if (batch->number <= last_taken_) return {};
  last_taken_ = batch->number;
  return std::move(batch->routes);
}

// One that was overtaken, as by one of the other reflector's, has been taken for lost and is not.
void Trunk::count_packets(Time now, const TrunkFrame& frame) {
  const uint64_t arrived = frame.kind == Kind::packet;
  const uint64_t news = std::max(frame.packets_before + arrived, packets_accounted_) - packets_accounted_;
  if (news + arrived == 0) return;
  packets_accounted_ += news;
  context_.recorder.note_even_if_flooding(near_.index, now, [&](Figures& figures) {
    figures.crossing_sent += news;
    figures.crossing_arrived += arrived;
  });
}

void Trunk::poll(Time now) {
  if (now >= hold_deadline_) {
    hold_deadline_ = kNever;
    expired_ = true;
  }
  if (now < send_at_) return;
  if (idle()) return send_routes(now, {});
  send_at_ = now + kRepeatAfter;
  turn_ = (turn_ + 1) % kReflectors;
  send(Kind::routes, turn_, save(batch_));
}

Time Trunk::next_deadline() const { return std::min(send_at_, hold_deadline_); }

}  // namespace perch::lab
