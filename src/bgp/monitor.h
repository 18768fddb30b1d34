#pragma once

// Tells a BMP collector what each peer has sent in its present session: the Adj-RIB-In, before policy.
//
// The TCP connection is the sandbox's own, so it moves and fails over with the BGP sessions. A peer's routes
// are sent once by a walk over the table, which goes on only as the window opens, and from then on as they
// arrive. BGP never waits: when too much is queued, the collector is told to forget the peer, and a later
// walk starts it afresh. docs/seeing.md has more.

#include "bgp/bmp.h"
#include "bgp/peer.h"

namespace perch::bgp {

struct CollectorPath {
  tcp::Tuple tuple;
  uint16_t mss = 0;
};

class Monitor {
 public:
  // Each leaves something to send. `config` is null when the sandbox takes its leave.
  void configure(Time now, const config::Router* config);
  void restart(Time now);
  void retransmit_now();

  // False if the segment is not of our connection.
  bool on_segment(Time now, const tcp::Segment& segment);
  void poll(Time now, Random& random, tcp::SegmentSink& out);
  [[nodiscard]] Time next_deadline() const;

  // The peer has announced these prefixes or, without attributes, withdrawn them.
  void on_routes(const Peer& peer, const routing::Via& via, const routing::Attributes* attributes,
                 std::span<const Prefix> prefixes);

  // The table is discarding some of the peer's routes. The collector forgets them all, and is sent the rest.
  void start_afresh(const Peer& peer);

  // One slice: reports the sessions that came or went, and walks on.
  void work(Time now, const config::Router& config, const Peers& peers, const routing::Table& table);
  [[nodiscard]] bool has_work() const { return (unfinished_ || walk_) && has_room(); }

  [[nodiscard]] bool is_finished() const { return !wanted_ && tcp_.closed(); }
  [[nodiscard]] bool has_said_all() const { return tcp_.closed() || tcp_.unacknowledged() == 0; }
  [[nodiscard]] size_t memory_bytes() const;
  [[nodiscard]] nlohmann::json describe() const;

  template <class Archive>
  void fields(Archive& archive) {
    archive(wanted_, tcp_, watches_, walk_, connect_at_, report_at_, give_up_at_, connections_, overruns_,
            failures_, greeted_, unfinished_);
    archive.require(!wanted_ || wanted_->tuple.local.family == wanted_->tuple.remote.family);
  }

 private:
  // A session that the collector has been told is up.
  struct Watch {
    PeerKey key;
    Time since{};
    uint32_t resets = 0;
    bmp::PeerHeader header;
    bool walking = false;  // its routes from `walk_` on have yet to be sent
    bool owes_end_of_rib = true;

    [[nodiscard]] bool is_of(const Peer& peer) const;
  };

  [[nodiscard]] bool has_room() const { return tcp_.connected() && tcp_.writable() != 0; }
  [[nodiscard]] bool awaits_connect() const { return wanted_ && tcp_.closed(); }
  void forget_what_was_said();

  void report_endings(Buffer& out, const Peers& peers);
  void report_beginnings(Buffer& out, const config::Router& config, const Peers& peers,
                         const routing::Table& table);
  void walk(Buffer& out, const Peers& peers, const routing::Table& table);
  void report_figures(Buffer& out, Time now, const Peers& peers, const routing::Table& table);

  std::optional<CollectorPath> wanted_;
  tcp::Connection tcp_;
  std::vector<Watch> watches_;  // in order of key
  std::optional<routing::PathPosition> walk_;
  Time connect_at_{};
  Time report_at_ = kNever;
  Time give_up_at_ = kNever;  // on a connection that has bytes queued
  uint32_t connections_ = 0;
  uint32_t overruns_ = 0;
  uint8_t failures_ = 0;  // in a row
  bool greeted_ = false;
  bool unfinished_ = false;  // work() has something to say beside the walk
};

}  // namespace perch::bgp
