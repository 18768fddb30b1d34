#include "host/channels.h"

#include "base/archive.h"

namespace perch::host {
namespace {

constexpr Duration kTick = 250ms;
constexpr int kMaxSilentTicks = 8;
constexpr size_t kMaxScratchBytes = 1 << 20;

}  // namespace

Channels::~Channels() {
  for (const auto& [stream, channel] : channels_) network_.close(stream);
}

runtime::StreamId Channels::open(const ownership::Process& peer, Lane lane) {
  runtime::StreamId& stream = opened_[{peer.incarnation, lane}];
  if (stream == runtime::StreamId{}) {
    stream = network_.connect(peer.endpoint);
    channels_[stream] = {peer.incarnation};
    send(stream, {.body = Open{self_, peer.incarnation}});
  }
  return stream;
}

void Channels::send(runtime::StreamId stream, const Message& message) {
  if (!channels_.contains(stream)) return;
  Saver{scratch_}(message);
  network_.send(stream, scratch_);
  scratch_.clear();
  if (scratch_.capacity() > kMaxScratchBytes) scratch_.shrink_to_fit();
}

std::optional<Channels::Received> Channels::receive(runtime::StreamId stream, Bytes bytes) {
  auto message = load<Message>(bytes);
  const auto channel = channels_.find(stream);
  const Open* open = message ? std::get_if<Open>(&message->body) : nullptr;
  if (channel == channels_.end() && open != nullptr && open->to == self_) {
    channels_[stream] = {open->from};
    return std::nullopt;
  }
  if (channel == channels_.end() || !message || open != nullptr) {
    close(stream);
    return std::nullopt;
  }
  channel->second.silent_ticks = 0;
  if (std::holds_alternative<Ping>(message->body)) return std::nullopt;
  return Received{channel->second.peer, *std::move(message)};
}

void Channels::close(runtime::StreamId stream) {
  network_.close(stream);
  on_closed(stream);
}

void Channels::on_closed(runtime::StreamId stream) {
  if (channels_.erase(stream) == 0) return;
  std::erase_if(opened_, [stream](const auto& entry) { return entry.second == stream; });
  on_closed_(stream);
}

Time Channels::poll(Time now) {
  if (now < tick_at_) return tick_at_;
  std::vector<runtime::StreamId> silent;
  for (auto& [stream, channel] : channels_) {
    send(stream, {.body = Ping{}});
    if (++channel.silent_ticks > kMaxSilentTicks) silent.push_back(stream);
  }
  for (const runtime::StreamId stream : silent) close(stream);
  return tick_at_ = now + kTick;
}

}  // namespace perch::host
