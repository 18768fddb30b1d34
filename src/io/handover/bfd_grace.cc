#include "io/handover/bfd_grace.h"

#include "wire/frame_queue.h"
#include "wire/udp.h"

namespace perch::io {
namespace {

constexpr Duration kRepeatAfter = 100ms;
constexpr size_t kMostSessions = 1 << 16;  // bounds what a host can make us keep

}  // namespace

void BfdGrace::note_sent(Time now, const wire::Frame& frame) {
  const wire::EthernetFrame ethernet = wire::parse_ethernet(frame.bytes).value();
  const wire::IpPacket packet = wire::parse_ip(ethernet).value();
  const uint16_t port = wire::parse_udp(packet.payload).value().destination_port;
  const wire::BfdPacket control = wire::parse_bfd(packet, port).value();
  if (now >= sweep_at_) {
    sweep_at_ = now + kLength;
    std::erase_if(sessions_, [now](const auto& entry) { return now >= entry.second.sent_at + kLength; });
  }
  if (control.state != wire::BfdState::up) {
    sessions_.erase(control.my_discriminator);
  } else if (!control.final && sessions_.size() < kMostSessions) {
    const auto [entry, is_new] = sessions_.try_emplace(control.my_discriminator);
    Session& session = entry->second;
    const Duration gap = is_new ? Duration{} : now - session.sent_at;
    session = {{frame.port, ethernet.source, ethernet.destination},
               packet.source,
               packet.destination,
               port,
               control,
               now,
               gap};
  }
}

Time BfdGrace::poll(Time now, absl::FunctionRef<void(const wire::Frame&)> send) {
  if (now < repeat_at_) return repeat_at_;
  wire::FrameQueue frames;
  for (const auto& [discriminator, session] : sessions_) {
    wire::BfdPacket control = session.control;
    // The router may have asked for a longer interval than the one that we offer.
    const Duration interval = std::max<Duration>({control.desired_tx_us * 1us, session.gap, 1ms});
    if (interval * control.multiplier > kLength || now >= session.sent_at + kLength) continue;
    control.multiplier = multiplier_for(interval, control.multiplier);
    wire::add_bfd_frame(frames, session.hop, session.source, session.destination, control, session.port);
  }
  frames.for_each(send);
  return repeat_at_ = now + kRepeatAfter;
}

}  // namespace perch::io
