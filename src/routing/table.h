#pragma once

// One customer's routes: all that its peers sent, the best path and next hops of each prefix, and what each
// peer is still owed. docs/routing.md says how it works.
//
// It is deterministic: equal calls on a table and on its copy give equal results. No call takes long. What
// concerns many routes is only noted, and then done by work() and pull() a slice at a time.

#include <map>

#include "routing/export_view.h"
#include "routing/fib_log.h"
#include "routing/import_rules.h"
#include "routing/known_pes.h"
#include "routing/origin_validator.h"
#include "routing/received_path.h"
#include "routing/report.h"

namespace perch::routing {

struct TableState;
class Table;

inline constexpr size_t kMostLookups = 32;

// A next hop of paths from the backbone.
struct RemotePe {
  uint32_t paths = 0;
  uint32_t sandbox_paths = 0;   // those of them by which it is a sandbox
  uint32_t accepted_paths = 0;  // those of them that are not filtered

  bool operator==(const RemotePe&) const = default;
};
using RemotePes = std::map<Ipv4Address, RemotePe>;

struct Lookup {
  const Table* table = nullptr;
  IpAddress destination;
  std::span<const NextHop> next_hops;  // the answer
};

struct Match {
  std::optional<Prefix> prefix;
  std::span<const NextHop> next_hops;
};

class Table {
 public:
  Table();
  Table(Table&&) noexcept;
  Table& operator=(Table&&) noexcept;
  ~Table();

  // Takes the connected and static routes and max_paths, and compiles the policies. Peers keep the policies
  // that they have until they are given new rules and views.
  void configure(const config::Customer& customer);
  [[nodiscard]] Policy policy(std::string_view name) const;  // an unknown name rejects every route

  // --- Take away first, then give; see revision.h

  // Some route or PE that a config has removed may still be there. work() ends that by itself.
  [[nodiscard]] bool is_taking_away() const;
  // The circuit is new in the config, whose peers have been given their rules. It is dark for that long.
  void darken(Vni circuit);
  [[nodiscard]] bool is_dark(Vni circuit) const;
  // The peer's session has been sent nothing yet, and will not be for that long.
  [[nodiscard]] bool awaits_revision(PeerId peer) const;

  // The time of the calls that follow, by which known_pes() dates withdrawals.
  void set_time(Time now);

  // Where to note the routes and PEs that change. This is not copied.
  void set_fib_log(FibLog* log);

  // --- Peers

  PeerId add_peer(const IpAddress& address, Protocol protocol, ImportRules rules);
  void remove_peer(PeerId peer);  // flushes its routes; the id must not be used again
  [[nodiscard]] bool has_peer(PeerId peer) const;
  [[nodiscard]] PeerCounts counts(PeerId peer, Family family) const;
  [[nodiscard]] uint32_t flushed_routes(PeerId peer) const;  // that work() has yet to remove

  // Names the two peers that pass on the same routes (border_pair.h), or kNoPeer for one that is missing.
  // Call it before each slice of their routes, when one has lost its session, and by the time that it
  // returns.
  Time review_borders(Time now, std::array<PeerId, 2> peers);
  // That border has lost a peer outside the site, or has given up its stale routes.
  void note_lost_peer_of(PeerId border);
  // A withdrawn copy goes on standing in for one by another PE only while its own answers these.
  [[nodiscard]] Time ping_at() const;
  std::vector<Ipv4Address> take_pes_to_ping(Time now);
  [[nodiscard]] bool pings(Ipv4Address pe) const;
  void note_answer_of(Time now, Ipv4Address pe);
  // Whether all of a lost peer's stale routes may be flushed, as another is in step. For a border work()
  // finds that out, and otherwise removes those that may; see lost_border.h.
  bool outvote_stale(PeerId peer);

  struct Successor {
    PeerId former;
    PeerId next;
  };
  enum class Comparison : uint8_t { unfinished, lacks_one, has_all };
  // Whether each `next` has sent every route that its `former` has. It looks at a slice of the table, and
  // leaves `position` where it has to go on, or at a prefix that is lacking.
  Comparison compare(std::span<const Successor> successors, Prefix& position);

  // --- Routes in. The prefixes of a call are of one family, and have no host bits.

  // Each takes prefixes until `allowance` is spent, but one at least, and returns how many.
  size_t announce(PeerId peer, const Via& via, const Attributes& attributes, std::span<const Prefix> prefixes,
                  Cost allowance = kUnlimited);
  size_t withdraw(PeerId peer, config::RouteDistinguisher rd, std::span<const Prefix> prefixes,
                  Cost allowance = kUnlimited);
  // Changes are coming faster than work() moves them to slow peers' backlogs, so the next ones should wait.
  [[nodiscard]] bool is_congested() const;

  // Runs the peer's routes through the rules again, if they differ. Those of a new target must come again.
  void set_import_rules(PeerId peer, ImportRules rules);

  // Whether announce() takes such routes of the peer for withdrawals, as they are another VPN's.
  [[nodiscard]] bool discards(PeerId peer, const Via& via, const Attributes& attributes) const;

  // Drops the peer's routes whose next hop is not on a circuit with these addresses.
  void renumber(PeerId peer, std::span<const Prefix> addresses);

  // The peer may go on announcing at once after any of these; what it announces then is not touched.
  void flush(PeerId peer, Family family);
  void mark_stale(PeerId peer, Family family);   // all that it has sent so far (RFC 4724, 4.2)
  void flush_stale(PeerId peer, Family family);  // what it has not sent again since
  // Tags those LLGR_STALE, or drops them if they carry NO_LLGR (RFC 9494).
  void retain_stale(PeerId peer, Family family);
  // The routes that peers have sent so far go on forwarding, but are offered to nobody. All must be stale or
  // flushed, and no peer may have an export view. It spoils the copies that are under way.
  void withhold_received();

  // --- Origin validation

  // Who is asked by the calls that follow; null if there is no data. This is not copied.
  void set_validator(OriginValidator* validator);
  // Names that data, or is zero. If it differs from the last, work() validates every route again.
  void set_rpki_digest(uint64_t digest);
  [[nodiscard]] uint64_t rpki_digest() const;

  // --- Next hops on the customer's circuits

  // Whether some peer has given it as the next hop of a route, in place of its own address.
  [[nodiscard]] bool is_third_party_next_hop(const Adjacency& adjacency) const;
  // All of them, by adjacency. work() takes their paths out of use, and restores those of the others.
  void set_dead_next_hops(std::vector<DeadNextHop> dead);
  // Likewise, in order, for the static routes that need BFD.
  void set_bfd_down(std::vector<Adjacency> down);
  // The first hop toward a multihop peer, by the connected and static routes.
  [[nodiscard]] std::optional<Adjacency> first_hop_to(const IpAddress& address) const;

  // --- Routes out

  // Starts the first feed. Later calls, if the view differs, send what differs.
  void set_export_view(PeerId peer, ExportView view);
  void refresh(PeerId peer, Family family);  // sends everything again (RFC 2918)
  void stop_export(PeerId peer);             // the session is down, so the peer holds nothing of ours

  // If not, feeds go in the order of prefixes, which needs no index. This is not copied.
  void set_feeds_by_attributes(bool allowed);

  // Gives `sink` the next batches, up to `limit`, which the peer is then taken to have. It looks
  // at a bounded number of routes, so it may give none though has_updates() stays true.
  void pull(PeerId peer, PullLimit limit, Renderer render, BatchSink sink,
            std::optional<Sharer> share = std::nullopt);
  [[nodiscard]] bool has_updates(PeerId peer) const;
  [[nodiscard]] bool is_sweeping(PeerId peer) const;  // a first feed, refresh or change of view is unfinished

  // It has a backlog, or more of the change log to read than a few pulls take.
  [[nodiscard]] bool is_behind(PeerId peer) const;

  // The most that backlogs could take if the change log overflowed; zero unless it is about to.
  [[nodiscard]] uint64_t impending_backlog_bytes() const;
  // The most that the change log and the backlogs take of memory_bytes(), with the old paths that they keep.
  [[nodiscard]] uint64_t queued_bytes() const;
  // It has a backlog, prefixes that overtook its feed, or the oldest change of the log still to read.
  [[nodiscard]] bool holds_queues(PeerId peer) const;

  // --- Long work

  // While there is any, some routes are yet to be flushed, tagged or run through new rules.
  [[nodiscard]] bool has_work() const;
  void work();
  void tidy();                                     // only the part of work() that changes no route
  [[nodiscard]] bool is_freeing_backlogs() const;  // of sessions that have ended

  // Whether some route has yet to go through the last config, and whether the peer has yet to be sent what
  // came of that. Both end, however many routes change meanwhile.
  [[nodiscard]] bool is_revising() const;
  [[nodiscard]] bool owes_revised_routes(PeerId peer) const;

  // The cost of all calls so far. A copy starts from zero, but each call adds the same to it.
  [[nodiscard]] Cost spent() const;

  // Frees a slice; true when little is left. Nothing but this and the destructor may be called afterwards.
  bool dismantle();

  // --- Reading

  // The equal-cost next hops of the longest match; none if there is no route. Valid until the next change.
  [[nodiscard]] std::span<const NextHop> lookup(const IpAddress& destination) const;

  // The same for up to kMostLookups at once. A lookup in a large table waits for memory several times, and
  // this way the waits overlap.
  static void lookup(std::span<Lookup> lookups);

  // For a packet that the PE `sender` has sent under our label. We offer the backbone only the customer's own
  // paths, so it takes the longest match among those, even if another PE's is longer or better: that PE may
  // be a stranger to the sender. It goes on to another PE only within one VPN: if the longest match of all
  // carries all the `targets` that the customer uses, and we have routes of the sender too.
  [[nodiscard]] Match lookup_from_backbone(const IpAddress& destination, Ipv4Address sender,
                                           std::span<const ExtendedCommunity> targets) const;

  // Whether that lets any packet go on to another PE at present.
  [[nodiscard]] bool allows_transit() const;

  // In order, IPv4 first. Prefix{} is the start.
  [[nodiscard]] RoutePage read(const Prefix& from, size_t limit) const;
  // The first route that read() would give. `selection.from` counts only if that is `from` itself.
  [[nodiscard]] std::optional<RoutePart> read_part(const Prefix& from, PathSelection selection) const;
  [[nodiscard]] std::optional<Prefix> longest_match(const IpAddress& destination) const;

  // Visits the paths that peers have sent, in order from `from` on, until `allowance` is spent or the visitor
  // returns false. Returns where to go on, if anywhere. Stale paths are left out.
  using ReceivedVisitor = absl::FunctionRef<bool(const Prefix&, const ReceivedPath&)>;
  std::optional<PathPosition> visit_received(const PathPosition& from, Cost allowance,
                                             ReceivedVisitor visitor) const;
  // The terms that match the path, by name or else by number.
  [[nodiscard]] std::vector<std::string> import_terms(const Prefix& prefix, const PathReport& path) const;
  // For a peer that has an export view.
  [[nodiscard]] ExportReport explain_export(PeerId peer, const Prefix& prefix) const;

  [[nodiscard]] const RemotePes& remote_pes() const;
  [[nodiscard]] const KnownPes& known_pes() const;
  void set_leaving(Ipv4Address gateway, ByFamily<bool> is_leaving);  // see KnownPes
  // The Internet gateways that send a default route, in order. One whose route is a last resort counts only
  // if all are.
  [[nodiscard]] std::vector<Ipv4Address> gateways_in_service(Family family) const;
  [[nodiscard]] std::span<const NextHop> default_route(Family family) const;
  [[nodiscard]] uint64_t prefixes() const;
  [[nodiscard]] uint64_t routes() const;           // paths from peers, filtered ones included
  [[nodiscard]] uint64_t backbone_routes() const;  // those of them that lead to other PEs

  // Worked out from what is held, not from how, so that it is equal in every copy. Takes constant time.
  [[nodiscard]] uint64_t memory_bytes() const;
  [[nodiscard]] uint64_t memory_bytes(PeerId peer) const;  // for its routes, as if they shared nothing
  // What this copy has allocated, for its policies, feeds and outgoing copies too. That depends on its
  // history, so only the owner may act on it, through the journal. Takes constant time.
  [[nodiscard]] uint64_t allocated_bytes() const;
  // The part of that which is for outgoing copies and for a feed's index.
  [[nodiscard]] uint64_t overhead_bytes() const;
  [[nodiscard]] uint64_t feed_index_bytes() const;  // that a feed would need

 private:
  friend class FibReader;
  friend class TableSender;
  friend class TableReceiver;
  std::unique_ptr<TableState> state_;
};

}  // namespace perch::routing
