#pragma once

// Bundles between I/O nodes and hosts, and what they tell of each peer's health.
//
// Every bundle carries a stamp from its sender's clock and echoes the latest stamp from its receiver's. A
// recent echo proves that the path works both ways, and an old one marks frames that must no longer leave
// (rule 4 of docs/ownership.md).
//
// A node sends all its heartbeats at once, on its *beat*. They are unhurried (runtime/node.h), so a node with
// nothing else to do wakes once in a beat, however many peers it has.
//
// A peer that someone holds a Watch on is sent heartbeats, and is judged by its silence: up, doubted, silent,
// down, long down. Only proof makes it gone; see fabric_proof.cc. fabric_trust.cc decides whose datagrams
// count, fabric_mtu.cc how long they may be, fabric_loss.cc counts those that are missing, and fabric_busy.cc
// excuses a late peer. fabric_report.cc sums all that up in one verdict for each link.

#include <atomic>
#include <map>
#include <memory>

#include <absl/container/flat_hash_map.h>
#include <boost/container/flat_map.hpp>

#include "node/link.h"
#include "node/link_verdict.h"
#include "node/seals.h"
#include "node/socket_watch.h"
#include "ownership/signal_port.h"
#include "ownership/timing.h"
#include "proto/control.pb.h"
#include "runtime/node.h"
#include "wire/batcher.h"
#include "wire/fabric.h"

namespace perch::node {

class DeputyLease;
class Notices;

struct Bundle {
  Link* from = nullptr;
  bool expired = false;
  Bytes records;
  bool from_host = false;  // by its certificate; so it may not say what only a gate may
  Time expires_at{};
};

struct NoticeReader {
  Incarnation incarnation{};
  Endpoint endpoint;
  std::optional<Seals::NoticeKeys> key;

  bool operator==(const NoticeReader&) const = default;
};

class Fabric final : public ownership::Peers, public ownership::LinkLeases {
 public:
  Fabric(const ownership::Process& self, size_t bundle_bytes, runtime::Network& network,
         std::shared_ptr<const security::Introducer> introducer);
  ~Fabric() override;

  // Lateness up to this is the node's own choice, and does not excuse a peer's silence.
  void set_linger(Duration linger) { linger_ = linger; }
  [[nodiscard]] Duration linger() const { return linger_; }

  // Then only packets and signals are worth a datagram of their own, and routine records wait for the beat.
  [[nodiscard]] bool are_datagrams_dear() const { return 3 * linger_ > ownership::kHeartbeat; }

  // A busy peer is then doubted, and not up. That suits a gate whose hosts forward, as it has a stand-in to
  // turn to. Each doubt costs a visit to all of the peer's customers, which is more than the peer's own
  // round.
  void doubt_busy_peers(bool doubts = true) { doubts_busy_peers_ = doubts; }

  Watch watch(const ownership::Process& peer);

  // A certificate proves an address, and the leader's word ties a process to one. From then on no other node
  // can speak as that process.
  void vouch(Incarnation process, Endpoint at);
  [[nodiscard]] bool may_be(Incarnation process, Ipv4Address at) const;

  // Nothing if the datagram has no records, or is malformed, forged, replayed or meant for another process.
  // The records last until the next call.
  std::optional<Bundle> receive(Time now, const Datagram& datagram);

  // The room for a record's payload, to be filled before the next call.
  MutableBytes add(Link& to, const wire::RecordHeader& header, size_t payload_bytes) {
    if (are_datagrams_dear() && is_routine(header.kind) && can_gather(to, payload_bytes)) [[unlikely]]
      return add_unhurried(to, header, payload_bytes);
    Writer out(room(to, wire::RecordHeader::kBytes + payload_bytes));
    to.is_hurried_ = true;
    return wire::write(out, header, payload_bytes);
  }

  // The same for a record that may wait for our next beat, and then for the peer's. It keeps its place.
  MutableBytes add_unhurried(Link& to, const wire::RecordHeader& header, size_t payload_bytes);

  // The first at or after that time.
  [[nodiscard]] Time next_beat(Time from) const;

  void send(const ownership::Process& to, CustomerId customer, const ownership::Signal& signal) override;
  void flush();

  // For an I/O node to tell its hosts.
  void set_switch_mtus(const wire::SwitchMtus& mtus);

  // Adds the peers to which the path carries less than `bundle_bytes`.
  void report_mtus(proto::PeerMtus& report) const;

  // fabric_detour.cc
  void report_detours(proto::Report& report);
  std::optional<Bundle> receive(const proto::PassedSignal& passed);

  // fabric_report.cc
  [[nodiscard]] LinkVerdict verdict(Incarnation peer) const;
  void report_links(proto::Report& report) const;
  bool take_new_verdict() { return std::exchange(has_new_verdict_, false); }

  // The node has finished a piece of this round's work. If the round grows long, its peers are told that it
  // is busy.
  void note_progress(Time now) {
    if (notice_at_ == kNever) notice_at_ = (round_began_at_ = now) + heartbeat();
    if (now >= notice_at_) [[unlikely]]
      on_long_round(now);
  }

  // Makes this node a gate to credit.h. In a long round, `flush` sends what waits to go outside.
  void give_credit(std::function<void()> flush) { flush_outside_ = std::move(flush); }

  // Sends heartbeats and judges silences.
  Time poll(Time now);

  // Whether the liveness or the heavy loss of a watched peer has changed since the last call.
  bool take_change() {
    if (changed_) ++changes_taken_;
    return std::exchange(changed_, false);
  }

  // Whether it was among those of which take_change() last told.
  [[nodiscard]] bool has_changed(const Link& link) const { return link.changed_in_ >= changes_taken_; }

  // The peer has said that it is busy, has sent nothing else for as long as a failover takes, and has yet to
  // catch up. take_stall() says whether that has begun or ended for any peer since its last call.
  [[nodiscard]] bool has_stalled(Incarnation peer) const;
  bool take_stall() { return std::exchange(has_stall_news_, false); }

  // Since the peer's own thread last sent anything, less our own stalls.
  [[nodiscard]] Duration idle_for(Time now, const Link& link) const;

  // It is up, and has not stalled of late.
  [[nodiscard]] bool is_prompt(Time now, const Link& link) const;

  void reject(Rejection why) { ++rejections_[raw(why)]; }
  [[nodiscard]] const auto& rejections() const { return rejections_; }

  // To every watched peer, at once. It allocates nothing, and leaves alone the bundles that are half written.
  void send_last_words(CustomerId customer);

  // For the deputy's thread, which asks now and then.
  void name_customers_that_hang(CustomerId (*stuck_on)());
  void let_deputy_renew(std::shared_ptr<DeputyLease> lease);

  void declare_gone(Incarnation peer);
  void note_false_alarm(Incarnation peer) override;
  void on_closed(runtime::StreamId stream, runtime::CloseReason reason);

  [[nodiscard]] ownership::Liveness liveness(Incarnation peer) const override;
  [[nodiscard]] Duration silence(Incarnation peer) const override;
  [[nodiscard]] Duration observed_silence(Incarnation peer) const override;
  [[nodiscard]] ownership::Loss loss(Incarnation peer) const override;
  [[nodiscard]] Duration stamp_age(Incarnation peer) const override;
  [[nodiscard]] Duration stretched(Duration time) const override;
  [[nodiscard]] bool has_answered(Incarnation peer, Time until) const override;

  // fabric_lease.cc
  [[nodiscard]] uint32_t lease_generation(Incarnation gate) const override;
  Time revoke_leases(Incarnation gate, uint32_t generation) override;
  [[nodiscard]] wire::LeaseRenewal renewal_from(Incarnation grantor) const override;

  void for_each_watched(auto visit) const {
    for (const auto& [incarnation, link] : links_) {
      if (link.use_count() > 1) visit(incarnation);
    }
  }

 private:
  static bool is_routine(wire::RecordKind kind) {
    return wire::is_segment(kind) || kind == wire::RecordKind::table || kind == wire::RecordKind::flooding;
  }

  MutableBytes room(Link& to, size_t size) {
    if (to.header_round_ != round_) [[unlikely]]
      write_header(to);
    to.unread_newer_ += size;
    return batcher_.add_to_bundle(to.peer_.endpoint, to.header_, size, to.mtu_.datagram_bytes);
  }

  [[nodiscard]] Duration heartbeat() const { return stretched(ownership::kHeartbeat); }
  [[nodiscard]] Duration doubt_after() const { return stretched(ownership::kDoubtAfter); }
  [[nodiscard]] Duration own_stall(Time now) const;
  void write_header(Link& to);
  [[nodiscard]] bool can_gather(const Link& to, size_t payload_bytes) const;
  [[nodiscard]] bool is_steady(Time now, const Link& link) const;
  void transmit(std::span<const Datagram> datagrams);
  void seal(Time now, Endpoint to, MutableBytes datagram);
  void introduce(Time now, Endpoint to, wire::BundleKind kind);
  std::optional<security::NodeRole> authenticate(Time now, const Datagram& datagram,
                                                 const wire::FabricHeader& header);
  [[nodiscard]] bool has_room_for(Incarnation peer, Ipv4Address at) const;
  void note_heard(Time now, Time arrived_at, Link& link, const wire::FabricHeader& header);
  void on_gone(Ipv4Address from, Reader in);
  void answer_gone(const wire::FabricHeader& header, Endpoint asker);
  const Watch& link_to(const ownership::Process& peer);
  [[nodiscard]] const Link* find(Incarnation peer) const;
  Time tend(Time now, Link& link);
  void judge(Link& link, ownership::Liveness liveness);
  void note_change(Link& link);
  void probe(Time now, Link& link);
  void end_probe(Link& link);
  void take_renewal(Time now, Link& link, const wire::LeaseRenewal& renewal);

  void add_detour(const Link& to, CustomerId customer, const ownership::Signal& signal);

  // fabric_loss.cc
  void count_arrival(Time now, Link& link, const wire::FabricHeader& header);
  void sample_losses(Time now);
  void judge_spell(Time now, Link& link);
  void repeat_signals();

  // fabric_busy.cc
  void prepare_busy_notices(Time now);
  void on_long_round(Time now);
  bool withhold_credit_if_behind(Time now, Duration round_so_far);
  bool is_unread(Link& to, CustomerId customer, Bytes signal);
  void on_busy(Time now, Link& link, Time asked_at);
  void renew_for_deputy(Time now, Link& gate, Time asked_at);
  void on_caught_up(Link& link);
  [[nodiscard]] Duration doubt_after(const Link& link) const;

  // fabric_mtu.cc
  [[nodiscard]] wire::FabricHeader header_for(const Link& to, wire::BundleKind kind) const;
  void probe_mtu(Time now, Link& link);
  void follow_mtu_search(Link& link);
  void acknowledge_probe(const Link& to, size_t size);
  void on_probe_acknowledged(Link& from, Reader body);
  bool unwrap(Link& from, wire::FabricHeader& header, Reader& body);
  std::vector<Buffer> split_if_too_long(Bytes datagram);

  Incarnation self_;
  Endpoint endpoint_;
  runtime::Network& network_;
  SocketWatch socket_{network_, runtime::Socket::fabric};
  std::vector<std::tuple<Incarnation, CustomerId, Buffer>> repeats_;  // this round's signals on lossy links
  // Until the next report, by receiver; then by customer, term and kind.
  std::map<Incarnation, std::map<std::tuple<CustomerId, Epoch, size_t>, Buffer>> detours_;
  Time sampled_at_{};
  bool has_new_verdict_ = false;
  wire::Batcher batcher_;
  std::optional<Seals> seals_;
  std::vector<Datagram> sealed_;
  std::vector<Buffer> parts_;  // that `sealed_` points into
  uint32_t bundles_split_ = 0;
  Buffer reassembled_;
  wire::SwitchMtus switch_mtus_;
  absl::flat_hash_map<Incarnation, Ipv4Address> vouched_;  // grows by one for each restart in the site
  std::array<uint64_t, kRejectionNames.size()> rejections_{};
  boost::container::flat_map<Incarnation, Watch> links_;
  absl::flat_hash_map<Endpoint, Link*> writing_;  // this round
  uint64_t round_ = 1;
  uint32_t lease_generations_ = 0;  // used so far
  Duration linger_{};
  Time tend_at_{};
  Time tended_at_{};
  bool has_strangers_waiting_ = false;
  bool has_tended_ = false;  // in this round
  Time promised_at_ = kNever;
  bool doubts_busy_peers_ = false;
  bool changed_ = false;
  bool has_stall_news_ = false;
  uint64_t changes_taken_ = 0;
  CustomerId (*stuck_on_)() = nullptr;
  std::shared_ptr<DeputyLease> deputy_lease_;
  std::vector<NoticeReader> notice_readers_;
  std::shared_ptr<const Notices> notices_;
  Time withheld_at_{};
  Time round_began_at_{};
  std::function<void()> flush_outside_;
  Time notice_at_ = kNever;  // in this round
  std::shared_ptr<std::atomic<uint64_t>> notices_sent_ = std::make_shared<std::atomic<uint64_t>>();
};

}  // namespace perch::node
