#pragma once

// Private to the speaker.
//
// A segment or a timer touches one peer. Whatever concerns them all waits for work(), so a sandbox that only
// exchanges keepalives never walks its peers.

#include "bgp/monitor.h"
#include "bgp/speaker.h"

namespace perch::bgp {

class Speaker::State {
 public:
  State(routing::Table& table, std::shared_ptr<const config::Packed> config, uint64_t seed);

  // speaker_state.cc
  void on_segment(Time now, const Envelope& envelope, Bytes bytes);
  void on_bfd(Time now, const IpAddress& neighbour, bool up, bool by_packet);
  void on_resolved(const PeerKey& key);
  void poll(Time now, SegmentSink& out);
  void configure(Time now, std::shared_ptr<const config::Packed> config);
  void drop_old_connections();
  void resume(Time now);
  void restart(Time now, std::optional<Duration> outage);
  void shut_down(Time now);
  void save(Saver& archive);
  void load(Loader& archive);

  // speaker_work.cc
  uint32_t work(Time now, uint32_t backbone_allowance, SegmentSink& out);

  [[nodiscard]] bool has_work(bool with_backbone_allowance) const {
    return has_work_ || table_.has_work() || (with_backbone_allowance && has_paced_work_) ||
           (monitor_ && monitor_->has_work());
  }

  void set_host_full(bool full) { host_is_full_ = full; }
  [[nodiscard]] bool is_host_full() const { return host_is_full_; }
  [[nodiscard]] bool has_taken_leave() const;
  [[nodiscard]] Time next_deadline() const {
    if (!refusals_.empty()) return Time{};
    return monitor_ ? std::min(next_deadline_, monitor_->next_deadline()) : next_deadline_;
  }
  [[nodiscard]] Summary summary() const;
  [[nodiscard]] uint32_t resets() const;
  [[nodiscard]] nlohmann::json describe_peers(Time now) const;
  [[nodiscard]] nlohmann::json describe_monitor() const;
  [[nodiscard]] std::vector<Advertisement> explain(const Prefix& prefix) const;

 private:
  // A reset for a segment that belongs to no connection, waiting for poll().
  struct Refusal {
    Envelope envelope;
    Buffer segment;
  };

  // What is asked about a peer too often to go and look.
  struct Glance {
    Time deadline = kNever;
    uint32_t buffered_bytes = 0;
    bool established = false;
  };

  template <class Archive>
  void fields(Archive& archive) {
    archive(peers_, refusals_, recovery_, random_, beat_offset_, revision_, configured_at_, review_at_,
            next_reader_, next_writer_, running_, host_is_full_);
    archive.since(kMonitoringFormat, monitor_);
  }

  PeerContext context_at(Time now) {
    return {now, table_, recovery_, random_, beat_offset_, host_is_full_, monitor_.get()};
  }
  [[nodiscard]] std::optional<size_t> find(const PeerKey& key) const;
  void refuse(const Envelope& envelope, const tcp::Segment& segment, std::string_view md5_key);
  void apply_config(PeerContext& context);
  void poll_peer(PeerContext& context, size_t index, SegmentSink& out);
  void forget_retired_peers();
  void configure_monitor(Time now);
  void poll_monitor(Time now, SegmentSink& out);

  void glance_at(size_t index);
  void glance_at_all();
  void find_next_deadline();

  // speaker_work.cc
  void read(PeerContext& context);
  uint32_t write(PeerContext& context, uint32_t backbone_allowance);
  void review(PeerContext& context);
  [[nodiscard]] Recovery::Progress recovery_progress() const;
  void note_work_of(const Peer& peer);
  [[nodiscard]] bool is_paced(const Peer& peer) const { return recovery_.active() && peer.is_reflector(); }

  routing::Table& table_;
  std::shared_ptr<const config::Packed> config_;

  Peers peers_;  // in order of key
  std::vector<Refusal> refusals_;
  Recovery recovery_;
  Random random_;
  Duration beat_offset_{};
  Revision revision_{};  // in effect
  Time configured_at_{};
  Time review_at_ = kNever;
  uint32_t next_reader_ = 0;
  uint32_t next_writer_ = 0;
  bool running_ = false;
  bool host_is_full_ = false;
  std::unique_ptr<Monitor> monitor_;  // only while the site has a collector

  // Derived from the above.
  std::vector<Glance> glances_;
  uint64_t buffered_bytes_ = 0;
  uint32_t established_ = 0;

  uint32_t sessions_lost_ = 0;  // only for metrics, and not saved

  // These may call for a poll() or work() that finds nothing to do, so a copy cannot derive them.
  Time next_deadline_ = kNever;
  bool has_work_ = false;
  bool has_paced_work_ = false;
};

}  // namespace perch::bgp
