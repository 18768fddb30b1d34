#pragma once

// The site's hosts and I/O nodes, and all the evidence on which of them are alive.
//
// There are three kinds, and they are kept apart: our own hearing (`up`), which says whom we can give orders;
// the nodes' testimony about each other (`silence`); and signs that a process has ended (`gone`).

#include <functional>

#include <absl/container/flat_hash_map.h>

#include "base/time.h"
#include "controller/site/cpu_use.h"
#include "controller/site/paths.h"
#include "controller/store/records.h"
#include "proto/control.pb.h"
#include "runtime/node.h"

namespace perch::controller {

// What placement has put on a node, moves under way included. Load is in packets a second.
struct Usage {
  int64_t memory = 0;
  int64_t arriving = 0;  // of `memory`, still to be copied here
  int64_t leaving = 0;   // of `memory`, on its way elsewhere
  int64_t reserved = 0;  // beyond `memory`, for its borders
  int64_t cpu_us_per_s = 0;
  int64_t load = 0;
  int64_t customers = 0;  // that make up `load`
  int64_t shadows = 0;
  int64_t borders = 0;                       // that have a seat here
  int64_t sessions = 0;                      // of owners and shadows alike, as both work on every keepalive
  int64_t tables = 0;                        // bytes, at gates and standbys alike
  std::map<std::string, int64_t> load_with;  // a host's load, by the node that is its gate or its shadow
  std::map<std::string, int64_t>
      inherited;  // the load that its shadows or standbys would take on, by the rack that is lost
  std::map<config::PairNumber, int64_t> borders_by_pair;
  std::map<int64_t, int64_t> large_loads;  // how many of its customers bring each
};

struct SiteFormat {
  Format format = kFormats.oldest;
  Formats possible = kFormats;  // for the config, and for the nodes that have customers
};

// A node tests its link to this process; see trials.h.
struct LinkTrial {
  Process peer;
  Time since{};  // in listening time
  Time wanted_at{};
};

// The leader's lease to an I/O node; see leases.h.
struct NodeLease {
  std::set<CustomerId> untold;  // may have a committed term that the node has not been sent
  Time report_read_at{};
  Time ends_at{};
};

// A node's place in a patch, beside being drained or favoured.
enum class Wave : uint8_t {
  none,
  next,       // to be drained after those that are being drained
  preparing,  // those are empty, so its large tables are copied ahead
};

struct Node {
  NodeRecord record;
  runtime::StreamId stream{};  // set once it has sent a complete report on it
  bool up = false;
  bool is_long_unheard = false;  // for longer than it takes to find a relay
  bool favoured = false;         // by the drains that are under way; a hint that a new leader does without
  bool leaving = false;          // by its present process's own word, so never stored
  uint64_t machine = 0;          // by its latest hello to this leader; zero if it is not known
  std::string fast_path;
  std::string fast_path_reason;
  std::string build;             // by its latest hello to this leader
  bool is_of_0_2_0 = false;      // likewise
  std::optional<Format> writes;  // by its latest report
  Time heard_at{};               // or when we began to listen
  Time silent_since{};           // the same, in listening time
  Time up_since{};
  Time audible_since{};  // the same, in listening time
  Time taken_for_gone_until = Time::min();
  Time arrived_at = Time::min();
  Time reported_after = Time::min();       // its latest report was written no earlier
  Time figures_after = Time::min();        // the same, of the latest that had every customer's figures
  Time report_requested_at = Time::min();  // see report_barrier.h
  int64_t report_sent_at_ns = 0;           // by its own clock
  Process succeeded;                       // the one before, at the same address
  std::set<std::string> written_off_by;    // the machines that hold its present process for gone
  bool is_written_off = false;             // on evidence that no one stolen host key can make up
  Time lagged_at = Time::min();            // a shadow on it; see shadow_lag.h
  std::map<std::string, Time> outran;  // the hosts on which the shadows of its owners have lagged, and when
  std::vector<Incarnation> hosts_reached;
  bool has_link_news = false;  // in that, or in `paths.links`
  std::map<Incarnation, LinkTrial> trials;
  bool has_its_trials = false;  // `stream` has carried them
  std::map<Incarnation, Duration> silences;
  std::map<Incarnation, Time> last_heard;  // of the same processes; no later than the truth
  std::vector<Incarnation> strangers;      // those of them that have never answered it
  std::map<std::string, uint64_t> counters;
  NodePaths paths;
  NodeLease lease;
  uint64_t switches_sent = 0;  // the version of the list that `stream` has carried

  std::set<CustomerId> customers;  // whose terms or moves name it, or which it holds
  bool full = false;               // by its own word
  bool overloaded = false;         // likewise
  bool short_of_cpu = false;       // likewise
  bool has_budget_to_spare = false;
  std::set<CustomerId> strays;  // deleted, but it still holds them
  uint64_t table_bytes = 0;     // of an I/O node's forwarding tables
  uint64_t table_capacity_bytes = 0;
  std::string rpki_problem;  // why no cache serves a host
  bool has_rpki_data = false;
  Usage usage;
  absl::flat_hash_map<uint32_t, uint32_t>
      switches;              // of the customers whose gate it is: how many have each address
  int64_t capacity_pps = 0;  // by its latest hello to this leader; zero if it is not known

  // By its latest report; see io/capacity_meter.h.
  CpuUse cpu;
  int64_t measured_capacity_pps = 0;
  bool is_measured_under_load = false;
  bool has_late_packets = false;
  bool has_standing_queue = false;

  uint32_t group = 0;      // see groups.h
  Wave wave = Wave::none;  // a hint, like `favoured`

  proto::HostMemory memory;              // by its latest hello to this leader
  std::optional<uint64_t> memory_share;  // see memory_shares.h

  [[nodiscard]] const std::string& name() const { return record.process.node; }
  [[nodiscard]] const Process& process() const { return record.process; }
  [[nodiscard]] Formats formats() const {
    return {record.oldest_format, std::max(record.oldest_format, record.newest_format)};
  }
  [[nodiscard]] bool speaks(Format format) const { return formats().has(format) && !is_of_0_2_0; }
  // `perch init` gives a node without one its own name for a rack.
  [[nodiscard]] bool has_rack() const;
  [[nodiscard]] const std::string& rack() const { return record.rack.empty() ? name() : record.rack; }
  [[nodiscard]] bool has_fresh_report(Time now) const;  // see Fleet::has_fresh_report()
  [[nodiscard]] bool is_solo() const { return record.solo_for != CustomerId{}; }
  [[nodiscard]] bool draining() const { return mark() != DrainMark::none; }
  [[nodiscard]] bool in_service() const { return up && !draining() && !is_solo(); }

  // A node that is leaving will stop whatever we do, so its shadows are not worth waiting for.
  [[nodiscard]] DrainMark mark() const { return leaving ? DrainMark::allow_unprotected : record.drain; }
};

class Fleet {
 public:
  using Nodes = std::map<std::string, Node>;

  Fleet(const std::map<std::string, NodeRecord>& records, std::set<Incarnation> fenced, Time now);

  void remove(const std::string& name);
  // Not the map itself: only remove() keeps the index right.
  struct Span {
    Nodes::iterator first, last;
    [[nodiscard]] auto begin() const { return first; }
    [[nodiscard]] auto end() const { return last; }
  };
  Span nodes() { return {nodes_.begin(), nodes_.end()}; }
  [[nodiscard]] const Nodes& nodes() const { return nodes_; }
  Node* find(const std::string& name);
  [[nodiscard]] const Node* find(const std::string& name) const;

  // The node, if `process` is its present one.
  [[nodiscard]] const Node* running(const Process& process) const;

  [[nodiscard]] bool up(const Process& process) const;

  // That, and its latest report is known to have been written within the last second. Our own lateness is no
  // excuse here: it is what an answer to the operator may rest on.
  [[nodiscard]] bool has_fresh_report(const Process& process, Time now) const;

  // It has been fenced, or we have heard another process at its address. No node's word can make this wrong.
  [[nodiscard]] bool certainly_gone(const Process& process) const;

  // That, or a node says that it has such proof. A term is then worth proposing, as its gate checks for
  // itself.
  [[nodiscard]] bool proven_gone(const Process& process) const;

  // That, or its port refuses connections and we do not hear it. A firewall can make this wrong.
  [[nodiscard]] bool gone(const Process& process) const;

  [[nodiscard]] bool draining(const Process& process) const;

  // For how long we have not heard it, although we were on time and heard some other node throughout.
  [[nodiscard]] Duration unheard_for(const Process& process, Time now) const;

  // By us, or by any node that we hear.
  [[nodiscard]] bool is_heard(const Process& process) const;

  // It runs, but reaches no controller, and so takes no orders.
  [[nodiscard]] bool is_out_of_reach(const Process& process) const;

  // Nobody hears it, and that is not for want of listening. Only then do we suggest a fence.
  [[nodiscard]] bool may_be_off(const Process& process, Time now) const;

  // For how long `witness` says that it has not heard `subject`. Zero unless the witness is up.
  [[nodiscard]] Duration silence(const Process& witness, const Process& subject) const;
  [[nodiscard]] Duration silence_between(const Process& a, const Process& b) const;

  // Either says that it cannot hear the other, for longer than a busy machine stalls.
  [[nodiscard]] bool cut(const Process& a, const Process& b) const;

  // That has lasted, and we hear both: so it is the link that has failed, and neither node.
  [[nodiscard]] bool is_severed(const Process& a, const Process& b) const;

  // The worse of what the two say of their link. It is `up` if they say nothing.
  [[nodiscard]] node::LinkVerdict verdict(const Process& a, const Process& b) const;

  // Either says that the other's datagrams go missing; or the two are in touch, and both say that none do.
  [[nodiscard]] bool is_lossy(const Process& a, const Process& b) const;
  [[nodiscard]] bool is_clean(const Process& a, const Process& b) const;

  // They are not cut off from each other, and neither is still waiting to find out.
  [[nodiscard]] bool are_in_touch(const Process& a, const Process& b) const;

  [[nodiscard]] uint32_t count_io_nodes() const;

  // One of them has lately had an answer from the other; and for long enough to grade the link.
  [[nodiscard]] bool have_met(const Process& a, const Process& b) const;
  [[nodiscard]] bool is_measured(const Process& a, const Process& b) const;

  // The site has two I/O nodes that are not drained.
  [[nodiscard]] bool allows_standbys() const;

  // Every host whose machine is known is on that one.
  [[nodiscard]] bool has_all_hosts_on(uint64_t machine) const;

  // They are in one rack, or on one machine while either has been given no rack. The machine of a site that
  // has no other does not count, as no placement could avoid it.
  [[nodiscard]] bool share_a_failure_domain(const Node& a, const Node& b) const;

  // One can replay the other's journal.
  [[nodiscard]] bool share_a_build(const Process& a, const Process& b) const {
    const Node* first = running(a);
    const Node* second = running(b);
    return first != nullptr && second != nullptr && first->build == second->build;
  }

  // The nodes that are not up, or that somebody has lately ceased to hear.
  [[nodiscard]] std::vector<const Node*> in_doubt() const;

  // Nodes are coming up and others are still missing. Whoever chose now would put everything on the first.
  [[nodiscard]] bool gathering(Time now) const;

  // Many nodes have just fallen silent. That is more likely our fault than theirs.
  [[nodiscard]] bool wavering(Time now) const;

  // We have only begun to lead, and do not yet know what all the nodes hold.
  [[nodiscard]] bool warming(Time now) const;

  // The node that a backup names. It is added if it has not called, as it may be switched off.
  Node& recall(const NodeRecord& record, Time now);

  // Takes in a node that has sent its first complete report on `stream`.
  Node& admit(const proto::Hello& hello, runtime::StreamId stream, Time now);
  // The node's word that a process has ended counts only if `is_witness_of` that process.
  void heard(Node& node, const proto::Report& report, Time now,
             const std::function<bool(Incarnation)>& is_witness_of);
  void disconnect(Node& node);
  void expire(Time now);

  // We ran this much later than we meant to, which is no node's fault.
  void excuse(Duration lateness) { lateness_ += lateness; }
  void listen_from(Time now) { excuse(listening_time(now) - listening_since_); }  // when the state is loaded

  // A clock that stands still while we are late. A time before the latest lateness comes out too early.
  [[nodiscard]] Time listening_time(Time time) const { return time - lateness_; }

  void note_refusal(Incarnation incarnation) { refused_.insert(incarnation); }

  void fence(Incarnation incarnation) { fenced_.insert(incarnation); }
  [[nodiscard]] const std::set<Incarnation>& fenced() const { return fenced_; }

  [[nodiscard]] const SiteFormat& site_format() const { return site_format_; }
  void set_site_format(SiteFormat format) { site_format_ = format; }

  void forget_all_but(const std::set<Incarnation>& named);

 private:
  Node& add(const std::string& name);

  [[nodiscard]] std::set<Incarnation> accused(Duration for_at_most = Duration::max()) const;
  [[nodiscard]] const PeerLink* link(const Process& witness, const Process& subject) const;
  void note_arrival(Node& node, Time now);

  Nodes nodes_;
  absl::flat_hash_map<std::string, Node*> by_name_;  // the planner asks a dozen times for each customer
  SiteFormat site_format_;
  std::set<Incarnation> fenced_;
  std::set<Incarnation> proven_gone_;
  std::set<Incarnation> refused_;
  Time listening_since_;  // in listening time
  Duration lateness_{};
  Time first_arrival_ = Time::min();
  Time gathering_until_ = Time::min();
};

// The name of the sender's build, as far as it is fit to be shown.
std::string build_in(const proto::Hello& hello);

// A node's words end up on operators' terminals.
std::string printable(std::string_view words);

}  // namespace perch::controller
