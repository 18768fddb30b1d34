#include "lab/check/client_watch.h"

#include <algorithm>

#include "base/ids.h"
#include "base/reader.h"

namespace perch::lab {
namespace {

constexpr size_t kMarkerBytes = 16;
constexpr size_t kLongestEndOfRibBytes = 30;

// An UPDATE with nothing but an empty MP_UNREACH_NLRI of a VPN family (RFC 4724, 2), with a length of one
// byte or of two.
bool has_end_of_rib(Bytes bytes, uint8_t afi) {
  const std::array<uint8_t, 15> brief{0xff, 0xff, 0, 29, 2, 0, 0, 0, 6, 0x80, 15, 3, 0, afi, 128};
  const std::array<uint8_t, 16> extended{0xff, 0xff, 0, 30, 2, 0, 0, 0, 7, 0x90, 15, 0, 3, 0, afi, 128};
  return !std::ranges::search(bytes, brief).empty() || !std::ranges::search(bytes, extended).empty();
}

// A tuple is as its receiver sees it.
uint16_t client_port_of(ClientWatch::Sender sender, const tcp::Segment& segment) {
  return sender == ClientWatch::Sender::client ? segment.tuple.remote_port : segment.tuple.local_port;
}

}  // namespace

void ClientWatch::Stream::add(Time now, const tcp::Segment& segment) {
  const tcp::Sequence sequence = segment.header.sequence;
  const Bytes payload = segment.payload;
  if (segment.header.has(tcp::kSyn) && first != sequence + 1)
    *this = {.first = sequence + 1, .end = sequence + 1};
  if (!first || payload.empty()) return;
  if (sequence == *first && payload.size() >= kMarkerBytes + 2)
    after_open = sequence + load_be<uint16_t>(&payload[kMarkerBytes]);
  const tcp::Sequence its_end = sequence + static_cast<uint32_t>(payload.size());
  if (!has_whole_table()) seek_end_of_rib(static_cast<uint32_t>(sequence - *first), payload);
  if (its_end > end) {
    end = its_end;
    heard_at = now;
  }
}

void ClientWatch::Stream::seek_end_of_rib(uint32_t offset, Bytes payload) {
  const auto its_end = static_cast<uint32_t>(offset + payload.size());
  const auto before = tails.extract(offset);
  const auto after = heads.extract(its_end);
  Buffer joined = before ? before.mapped() : Buffer();
  append(joined, payload);
  if (after) append(joined, after.mapped());
  for (uint8_t afi = 1; afi <= 2; ++afi) end_of_rib.at(afi - 1) |= has_end_of_rib(joined, afi);
  const size_t kept = std::min(joined.size(), kLongestEndOfRibBytes);
  if (!before) heads[offset] = copy_of(Bytes(joined).first(kept));
  if (!after) tails[its_end] = copy_of(Bytes(joined).last(kept));
}

bool ClientWatch::is_current(Sender sender, const tcp::Segment& segment) const {
  return client_port_of(sender, segment) == client_port_;
}

bool ClientWatch::on_segment(Time now, Sender sender, const tcp::Segment& segment) {
  if (sender == Sender::client && segment.opens() && streams_[0].first != segment.header.sequence + 1) {
    end("the sandbox opened a new connection to its border");
    client_port_ = client_port_of(sender, segment);
  }
  if (!is_current(sender, segment)) return false;
  const bool was_settled = has_sent_table() && has_got_table();
  streams_.at(raw(sender)).add(now, segment);
  // A sandbox whose window is closed has the border's messages still to read, so its hold timer cannot
  // expire. The same window toward a reflector of its own is no reset either.
  if (sender == Sender::client && segment.header.window == 0) streams_[1].heard_at = now;
  if (segment.header.has(tcp::kFin) || segment.header.has(tcp::kRst)) {
    end(sender == Sender::client ? "the sandbox closed its session to its border"
                                 : "its border closed the session to the sandbox");
  } else if (!established_ && std::ranges::all_of(streams_, &Stream::has_confirmed) && now < silent_at()) {
    established_ = news_.has_come_up = true;
  }
  return !was_settled || !established_;
}

// A real peer would have given the session up. So that counts as a reset even if both ends go on with it.
ClientWatch::News ClientWatch::poll(Time now) {
  if (now >= next_deadline()) {
    note_reset(streams_[0].heard_at < streams_[1].heard_at
                   ? "toward its border, the sandbox was silent for its hold time"
                   : "toward the sandbox, its border was silent for its hold time");
  }
  return std::exchange(news_, {});
}

void ClientWatch::note_reset(std::string_view why) {
  if (established_) news_ = {.ending = why, .last_heard = streams_[0].heard_at};
  established_ = false;
}

void ClientWatch::end(std::string_view why) {
  note_reset(why);
  streams_ = {};
}

}  // namespace perch::lab
