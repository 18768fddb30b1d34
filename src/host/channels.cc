#include "host/channels.h"

namespace perch::host {
namespace {

constexpr Duration kTick = 100ms;
constexpr int kMaxSilentTicks = 21;
constexpr int kTicksBetweenPings = 7;
constexpr int kTicksBetweenPartnersPings = 2;
constexpr int kTicksUntilPartnerIsSilent = 6;

}  // namespace

Channels::~Channels() {
  for (const auto& [stream, channel] : channels_) network_.close(stream);
}

runtime::StreamId Channels::open(const ownership::Process& peer, Lane lane) {
  runtime::StreamId& stream = opened_[{peer.incarnation, lane}];
  if (stream == runtime::StreamId{}) {
    stream = network_.connect(peer.endpoint);
    channels_[stream] = {peer.incarnation};
    send(stream, {.body = Open{self_, peer.incarnation, build_}});
  }
  return stream;
}

void Channels::send(runtime::StreamId stream, const Message& message, bool is_hurried) {
  const auto channel = channels_.find(stream);
  if (channel == channels_.end()) return;
  channel->second.idle_ticks = 0;
  is_hurried ? network_.send(stream, save(message)) : network_.send_unhurried(stream, save(message));
}

std::optional<Incarnation> Channels::peer_on(runtime::StreamId stream) const {
  const auto found = channels_.find(stream);
  return found == channels_.end() ? std::nullopt : std::optional(found->second.peer);
}

bool Channels::is_from_other_build(runtime::StreamId stream) const {
  const auto found = channels_.find(stream);
  return found != channels_.end() && found->second.is_from_other_build;
}

std::optional<Channels::Received> Channels::receive(runtime::StreamId stream, Bytes bytes) {
  auto message = load<Message>(bytes);
  const auto channel = channels_.find(stream);
  const Open* open = message ? std::get_if<Open>(&message->body) : nullptr;
  if (channel == channels_.end() && open != nullptr && open->to == self_) {
    channels_[stream] = {open->from, open->build != build_};
    send(stream, {.body = Ping{}});
    return std::nullopt;
  }
  if (channel == channels_.end() || !message || open != nullptr) {
    close(stream);
    return std::nullopt;
  }
  channel->second.silent_ticks = 0;
  has_first_answer_ |= !std::exchange(channel->second.has_answered, true);
  if (const auto partner = partners_.find(channel->second.peer); partner != partners_.end())
    partner->second = 0;
  if (!std::holds_alternative<Ping>(message->body))
    return Received{channel->second.peer, *std::move(message)};
  // The peer may have this host on trial, and then expects a partner's pace.
  if (channel->second.idle_ticks >= kTicksBetweenPartnersPings)
    send(stream, {.body = Ping{}}, /*is_hurried=*/false);
  return std::nullopt;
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

void Channels::set_trials(std::vector<ownership::Process> hosts) {
  trials_ = std::move(hosts);
  for (const ownership::Process& host : trials_) open(host, Lane::journal);
}

std::set<Incarnation> Channels::reached() const {
  std::set<Incarnation> reached;
  for (const auto& [stream, channel] : channels_) {
    if (channel.has_answered && channel.silent_ticks <= kTicksBetweenPings + 1) reached.insert(channel.peer);
  }
  return reached;
}

void Channels::set_partners(std::set<Incarnation> partners) {
  for (const ownership::Process& host : trials_) {
    open(host, Lane::journal);
    partners.insert(host.incarnation);
  }
  std::erase_if(partners_, [&](const auto& entry) { return !partners.contains(entry.first); });
  for (const Incarnation partner : partners) partners_.try_emplace(partner);
}

std::map<Incarnation, Duration> Channels::silent_partners() const {
  std::map<Incarnation, Duration> silent;
  for (const auto& [partner, ticks] : partners_) {
    if (ticks >= kTicksUntilPartnerIsSilent) silent[partner] = (ticks - 1) * kTick;
  }
  return silent;
}

Duration Channels::unreached_for(Incarnation partner) const {
  const auto found = partners_.find(partner);
  return found == partners_.end() ? 0ms : std::max(found->second - 1 - kTicksBetweenPartnersPings, 0) * kTick;
}

Time Channels::poll(Time now) {
  if (now >= tick_at_) {
    tick();
    tick_at_ = now + (kTick - (now - tick_at_) % kTick);
  }
  return tick_at_;
}

void Channels::tick() {
  std::vector<runtime::StreamId> silent;
  for (auto& [partner, ticks] : partners_) ++ticks;
  for (auto& [stream, channel] : channels_) {
    const int between_pings =
        partners_.contains(channel.peer) ? kTicksBetweenPartnersPings : kTicksBetweenPings;
    if (++channel.idle_ticks >= between_pings) send(stream, {.body = Ping{}}, /*is_hurried=*/false);
    if (++channel.silent_ticks > kMaxSilentTicks) silent.push_back(stream);
  }
  for (const runtime::StreamId stream : silent) close(stream);
}

}  // namespace perch::host
