#pragma once

// One customer's whole router, as plain data.
//
// Its control plane is a deterministic state machine. The owner writes every input into a journal, and a
// follower that replays the journal holds the same state, down to TCP sequence numbers. The data plane only
// reads that state, so packets are not journalled and any copy can forward them.
//
// Times are the calling host's. A sandbox keeps a clock of its own that runs on from host to host.

#include <memory>

#include <nlohmann/json_fwd.hpp>

#include "base/cost.h"
#include "base/format.h"
#include "base/result.h"
#include "base/time.h"
#include "bgp/session_states.h"
#include "bgp/told_peers.h"
#include "config/packed.h"
#include "forwarding/bfd_word.h"
#include "forwarding/drop.h"
#include "forwarding/exit.h"
#include "forwarding/fib_source.h"
#include "forwarding/trace.h"
#include "sandbox/urgency.h"
#include "wire/frame.h"

namespace perch::bgp {
class SessionHistory;
}

namespace perch::rpki {
struct Snapshot;
}  // namespace perch::rpki

namespace perch::sandbox {

// Where an owner's frames go.
struct Output {
  wire::FrameSink& frames;    // may leave at once
  wire::FrameSink& segments;  // TCP: must wait for the journal batch that is being written
};

struct Summary {
  Revision revision{};  // in effect: every route has been through this revision's policies
  uint64_t routes = 0;
  uint64_t memory_bytes = 0;
  uint64_t overhead_bytes = 0;  // the part of that for outgoing copies, a feed's index and the collector
  uint64_t packets = 0;         // forwarded, ever
  uint32_t sessions = 0;
  uint32_t established = 0;
  bool recovering = false;  // from restart() until every peer has been sent End-of-RIB
  bool relearning = false;  // the first part of that, until the peers have sent theirs
};

// They only grow while a copy is not following another.
struct Counts {
  uint64_t forwarded = 0;
  uint64_t sessions_lost = 0;
  std::array<uint64_t, forwarding::kDropReasons> drops{};
};

class CopySender;

class Sandbox {
 public:
  // Has no routes and no sessions, and says nothing until restart().
  Sandbox(Time now, const config::Router& config, uint64_t seed);
  ~Sandbox();

  // --- As the owner. Each of these is journalled, but for the packets that on_frame() only forwards.

  // What comes of the packet itself goes to `answer`, and may be void if a gate of release 0.2.1 has
  // reclaimed it. What the control plane sends goes to `out`: it will not send that again for the packet's
  // other copy.
  void on_frame(Time now, const wire::Frame& frame, wire::FrameSink& answer, Output out);
  void on_frame(Time now, const wire::Frame& frame, Output out) { on_frame(now, frame, out.frames, out); }

  // The same, but a segment that is less urgent than an exchange is only queued. The queue is taken before
  // any other input. Returns nothing if the frame is not for the control plane.
  std::optional<Urgency> admit(Time now, const wire::Frame& frame, wire::FrameSink& answer, Output out);
  [[nodiscard]] bool has_queue() const;
  void take_queue(Output out);
  void drop_queue();

  void configure(Time now, const config::Router& config, Output out);

  // Runs the timers that are due and sends what the calls above left to send, such as one ACK for many
  // segments. The host calls it once a round for each sandbox whose deadline has come.
  void poll(Time now, Output out);
  [[nodiscard]] Time next_deadline() const;
  [[nodiscard]] Time next_urgent_deadline() const;  // any earlier one may wait for the host's tick

  // One slice of long work, of a few hundred microseconds as a rule and a few milliseconds at worst. While
  // the sandbox is recovering it sends the reflectors about `backbone_allowance` prefixes at most; it returns
  // how many it sent them. Without `room_for_feeds` it builds no index for a feed.
  uint32_t work(Time now, uint32_t backbone_allowance, Output out, bool room_for_feeds = true,
                bool has_other_builds = false);
  [[nodiscard]] bool has_work(bool with_backbone_allowance) const;

  // Whether they could read its state. Work with `has_other_builds` soon makes that so, and keeps it so.
  [[nodiscard]] bool suits_other_builds() const;

  // The host's RPKI data, which must outlive the sandbox and may change between calls. While its first load
  // is under way, a sandbox that validates origins has no work. This is no input, and is not copied.
  void use_rpki(const rpki::Snapshot& snapshot);

  // Takes over from an owner that failed, with TCP intact: retransmits at once, puts off the hold timers,
  // and gives a whole BFD detection time from now, as it was we who were deaf. `outage` is at least as long
  // as the peers have heard nothing.
  void resume(Time now, Duration outage, Output out);

  // The gate holds the customer's frames for a handover. Policers and BFD take them as of their arrival, so
  // they are told for how long that may last, and then for how long it did. The clock of a copy that
  // `takes_over` has missed that time.
  void begin_hold(Time now, Duration longest);
  void end_hold(Time now, Duration held, bool takes_over, Output out);

  // The last input before a handover. It gives followers the packets that wait for a neighbour, and only the
  // copy that goes on with end_hold() sends them.
  void pass_on_waiting_packets(Time now);

  // The gate forwards to these from before a restart. We take over those that we do not know, and check them.
  void inherit_neighbours(Time now, std::vector<fib::Neighbour> neighbours, Output out);

  // The gate no longer hears that gateway of the core. Flows take the others until it answers us.
  void doubt_gateway(Time now, Ipv4Address gateway, Output out);

  // For BFD at the gate; see host/publishing/bfd_publisher.h.
  void on_bfd_word(Time now, forwarding::BfdWord word, Output out);
  [[nodiscard]] std::vector<fib::BfdEntry> bfd_entries() const;
  [[nodiscard]] const forwarding::Links& links() const;

  // Drops all TCP state without a word and opens the sessions anew, keeping the routes as stale. `outage` is
  // how long ago the last owner was known to work, or nothing for a customer that has never had one.
  void restart(Time now, std::optional<Duration> outage, Output out,
               const std::optional<bgp::ToldPeers>& told = {});

  // Tells the switches, repeatedly, that the sandbox is now behind another gate.
  void announce(Time now, Output out);

  // Takes leave of every peer, as the customer is being deleted.
  void shut_down(Time now, Output out);
  [[nodiscard]] bool has_taken_leave() const;

  // A full host takes in no new tables.
  void set_host_full(Time now, bool full, Output out);

  // For `perch clear`. A request that it has carried out before gets the same answer, and changes nothing.
  Result<nlohmann::json> clear(Time now, const nlohmann::json& arguments, Output out);

  // For `perch ping`. False if the next hop is being asked for, so try again. An echo that was sent is
  // listened for until it is forgotten.
  Result<bool> send_echo(Time now, const forwarding::Echo& echo, Output out);
  [[nodiscard]] std::optional<forwarding::EchoAnswer> answer_to(uint32_t token) const;
  void forget_echo(uint32_t token);

  // What the gate's table says; see forwarding/gate_routes.h.
  void on_lookup(Time now, const fib::Lookup& lookup);
  void forget_gate_routes();
  [[nodiscard]] bool has_gate_route_since(Time since, const IpAddress& address) const;

  // The inputs since the last batch, with a digest of their outcome. `with_counters` adds the data plane's
  // counters and policers, which followers cannot derive; that makes a batch even if there were no inputs.
  [[nodiscard]] bool has_journal() const;
  [[nodiscard]] Buffer take_journal(Time now, bool with_counters);

  // --- As a follower.

  // Only for a batch that this build has written; between builds, see checkpoint.h.
  // Fails if the batch is malformed or its outcome differs from the owner's. The copy then still forwards,
  // and can restart(), but must not resume.
  Result<> replay(Time now, Bytes batch);

  // --- As either.

  // For a forwarding::Publisher. The log is disabled at first.
  [[nodiscard]] routing::FibLog& fib_log();
  [[nodiscard]] forwarding::FibSource fib_source(Time now) const;

  // Any number may be under way. Each must be destroyed before the sandbox.
  [[nodiscard]] std::unique_ptr<CopySender> start_copy();

  [[nodiscard]] const config::Packed& config() const;
  [[nodiscard]] Summary summary() const;  // takes constant time
  [[nodiscard]] uint32_t resets() const;  // of all its sessions
  [[nodiscard]] bgp::SessionStates session_states() const;
  [[nodiscard]] std::vector<uint32_t> session_digests() const;
  [[nodiscard]] std::vector<bgp::PeerStatistics> peer_statistics(Time now) const;
  [[nodiscard]] const bgp::SessionHistory& session_history() const;
  [[nodiscard]] Time clock(Time now) const;  // its own, by which that history is dated
  [[nodiscard]] bool lacks_gateway() const;  // the core has some, and all are silent
  [[nodiscard]] std::vector<Ipv4Address> failing_gateways() const;
  [[nodiscard]] std::vector<Ipv4Address> refusing_pes(Time now) const;
  [[nodiscard]] Counts counts() const;
  [[nodiscard]] Cost spent() const;  // on routes, by this copy

  // Answers `perch show`, a short slice at a time; see sandbox/show.h. `mtus` are those of the gate's paths.
  [[nodiscard]] Result<nlohmann::json> query(Time now, std::string_view what, const nlohmann::json& arguments,
                                             const wire::SwitchMtus& mtus = {}) const;

  // Frees a slice of the tables, so that dropping a large sandbox stalls no neighbour. True when the rest is
  // small. Nothing but this and the destructor may be called afterwards.
  bool dismantle();

  struct State;  // see state.h

 private:
  friend class CopySender;
  friend class CopyReceiver;
  friend class CheckpointWriter;
  friend class CheckpointReader;
  explicit Sandbox(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace perch::sandbox
