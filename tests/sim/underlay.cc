#include "underlay.h"

#include <utility>

#include "base/ids.h"

namespace perch::sim {
namespace {

using runtime::CloseReason;
using runtime::StreamId;

constexpr Duration kLatency = 150us;
constexpr Duration kRetransmit = 200ms;

}  // namespace

StreamId Underlay::other_end(StreamId stream) { return StreamId{raw(stream) ^ 1}; }

void Underlay::cut(Ipv4Address from, Ipv4Address to, Cut kind) {
  cuts_.try_emplace({from, to}, CutPath{timeline_.now()}).first->second.kinds.insert(kind);
}

void Underlay::mend(Ipv4Address from, Ipv4Address to, Cut kind) {
  auto& kinds = cuts_.at({from, to}).kinds;
  kinds.erase(kinds.find(kind));
  if (kinds.empty()) cuts_.erase({from, to});
}

std::optional<Time> Underlay::cut_since(Ipv4Address from, Ipv4Address to) const {
  const auto found = cuts_.find({from, to});
  return found == cuts_.end() ? std::nullopt : std::optional(found->second.since);
}

Duration Underlay::latency(Ipv4Address from, Ipv4Address to) {
  const Duration jitter = stations_[from].weather.jitter + stations_[to].weather.jitter;
  const auto delay = delays_.find({from, to});
  return (delay == delays_.end() ? kLatency : delay->second) + Duration(random_.below(jitter.count() + 1));
}

bool Underlay::is_lost(Ipv4Address from, Ipv4Address to) {
  return is_cut(from, to) || random_.chance(stations_[from].weather.loss + stations_[to].weather.loss);
}

void Underlay::send(Endpoint from, const Datagram& datagram) {
  const Endpoint to = datagram.peer;
  Station* station = stations_[to.address].station;
  if (station == nullptr || is_lost(from.address, to.address)) return;
  if (drops_ && drops_(from.address, datagram)) return;
  const double duplication =
      stations_[from.address].weather.duplication + stations_[to.address].weather.duplication;
  const bool is_unhurried = runtime::is_unhurried(datagram);
  for (int copies = random_.chance(duplication) ? 2 : 1; copies > 0; --copies) {
    timeline_.after(latency(from.address, to.address), [=, bytes = copy_of(datagram.bytes)]() mutable {
      is_unhurried ? station->receive_unhurried(from, to.port, std::move(bytes))
                   : station->receive(from, to.port, std::move(bytes));
    });
  }
}

StreamId Underlay::connect(Ipv4Address from, Ipv4Address to) {
  const StreamId stream{std::exchange(next_stream_, next_stream_ + 2)};
  ends_[stream] = {from, to};
  pump_soon(stream, 2 * kLatency);
  return stream;
}

void Underlay::send(StreamId stream, Bytes message, bool is_hurried) {
  const auto end = ends_.find(stream);
  if (end == ends_.end() || end->second.closing) return;
  end->second.unsent.push_back(copy_of(message));
  end->second.unsent_bytes += message.size();
  end->second.is_hurried |= is_hurried;
  pump_soon(stream);
}

void Underlay::close(StreamId stream) {
  const auto end = ends_.find(stream);
  if (end == ends_.end()) return;
  if (!end->second.established) return void(ends_.erase(end));
  end->second.closing = true;
  pump_soon(stream);
}

bool Underlay::is_connected(StreamId stream) const {
  const auto end = ends_.find(stream);
  return end != ends_.end() && end->second.established;
}

size_t Underlay::backlog(StreamId stream) const {
  const auto end = ends_.find(stream);
  return end == ends_.end() ? 0 : end->second.unsent_bytes;
}

void Underlay::drop_streams(Ipv4Address address, bool politely) {
  std::vector<StreamId> streams;
  for (const auto& [stream, end] : ends_) {
    if (end.local == address) streams.push_back(stream);
  }
  for (const StreamId stream : streams) politely ? close(stream) : void(ends_.erase(stream));
}

void Underlay::pump_soon(StreamId stream, Duration extra) {
  End& end = ends_.at(stream);
  if (std::exchange(end.pumping, true)) return;
  timeline_.after(latency(end.local, end.remote) + extra, [this, stream] { pump(stream); });
}

// Moves all that is unsent across, if the path works both ways.
void Underlay::pump(StreamId stream) {
  const auto found = ends_.find(stream);
  if (found == ends_.end()) return;
  End& end = found->second;
  end.pumping = false;
  const auto cut = cuts_.find({end.local, end.remote});
  if (!end.established && cut != cuts_.end() && cut->second.kinds.contains(Cut::rejects))
    return fail(stream, CloseReason::refused);
  Station& remote = *stations_.at(end.remote).station;
  if (remote.presence() == Station::Presence::absent || is_lost(end.local, end.remote) ||
      is_cut(end.remote, end.local)) {
    return pump_soon(stream, kRetransmit);
  }
  if (!end.established) {
    if (remote.presence() == Station::Presence::refusing) return fail(stream, CloseReason::refused);
    end.established = true;
    ends_[other_end(stream)] = {end.remote, end.local, true};
  }
  const auto far = ends_.find(other_end(stream));
  if (far == ends_.end() || far->second.closing) return fail(stream, CloseReason::lost);

  end.unsent_bytes = 0;
  const bool is_hurried = std::exchange(end.is_hurried, false);
  for (Buffer& message : std::exchange(end.unsent, {})) {
    is_hurried ? remote.receive(other_end(stream), std::move(message))
               : remote.receive_unhurried(other_end(stream), std::move(message));
  }
  if (!end.closing) return;
  ends_.erase(found);
  fail(other_end(stream), CloseReason::lost);
}

void Underlay::fail(StreamId stream, CloseReason reason) {
  const End end = std::move(ends_.extract(stream).mapped());
  if (!end.closing) stations_.at(end.local).station->receive_close(stream, reason);
}

}  // namespace perch::sim
