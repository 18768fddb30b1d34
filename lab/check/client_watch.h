#pragma once

// Follows the session between a sandbox and a border by its segments, which the lab's gateways forward. So
// its resets and silences are seen from outside, as those of every other session are.

#include <array>
#include <map>
#include <string_view>

#include "base/time.h"
#include "tcp/segment.h"

namespace perch::lab {

class ClientWatch {
 public:
  enum class Sender : uint8_t { client, border };

  // Since the last poll.
  struct News {
    bool has_come_up = false;
    std::string_view ending;  // why it was reset, if it was
    Time last_heard{};        // from the client, before that
  };

  explicit ClientWatch(Duration hold_time) : hold_time_(hold_time) {}

  // True if there may be news.
  bool on_segment(Time now, Sender sender, const tcp::Segment& segment);
  // Whether the segment is of the sandbox's latest connection.
  [[nodiscard]] bool is_current(Sender sender, const tcp::Segment& segment) const;
  News poll(Time now);
  [[nodiscard]] Time next_deadline() const { return established_ ? silent_at() : kNever; }

  [[nodiscard]] bool established() const { return established_; }
  // With End-of-RIB in both families.
  [[nodiscard]] bool has_sent_table() const { return established_ && streams_[0].has_whole_table(); }
  [[nodiscard]] bool has_got_table() const { return established_ && streams_[1].has_whole_table(); }

 private:
  struct Stream {
    std::optional<tcp::Sequence> first;       // of its bytes
    std::optional<tcp::Sequence> after_open;  // where its first KEEPALIVE begins
    tcp::Sequence end;
    // An End-of-RIB may be split between segments, and those may come in any order. So these are the bytes
    // after and before each edge, by its offset, at which no other segment has been joined yet.
    std::map<uint32_t, Buffer> heads;
    std::map<uint32_t, Buffer> tails;
    std::array<bool, 2> end_of_rib{};  // by family
    Time heard_at{};

    void add(Time now, const tcp::Segment& segment);
    void seek_end_of_rib(uint32_t offset, Bytes payload);
    [[nodiscard]] bool has_confirmed() const { return after_open && end > *after_open; }
    [[nodiscard]] bool has_whole_table() const { return end_of_rib[0] && end_of_rib[1]; }
  };

  [[nodiscard]] Time silent_at() const {
    return std::min(streams_[0].heard_at, streams_[1].heard_at) + hold_time_;
  }
  void note_reset(std::string_view why);
  void end(std::string_view why);

  Duration hold_time_;
  uint16_t client_port_ = 0;
  std::array<Stream, 2> streams_;  // by Sender
  bool established_ = false;
  News news_;
};

}  // namespace perch::lab
