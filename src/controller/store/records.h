#pragma once

// What the controllers keep in etcd. Everything else is learned again from the nodes' reports.

#include <map>
#include <set>

#include "base/tagged_archive.h"
#include "base/time.h"
#include "config/document.h"
#include "config/one_line.h"
#include "config/route_targets.h"
#include "config/site.h"
#include "controller/store/era.h"
#include "controller/store/principal.h"
#include "controller/store/store.h"
#include "ownership/term.h"

namespace perch::controller {

using ownership::Members;
using ownership::Process;
using ownership::Term;

struct LeaderRecord {
  uint64_t generation = 0;
  Process process;                         // nobody, once it has resigned
  std::optional<uint64_t> state_digest{};  // see state_digest.h

  [[nodiscard]] Format since(const void* field) const {
    return field == &state_digest ? kTenantFormat : Format{};
  }
};

struct CatalogRecord {
  Revision revision{};  // the last one given out
  CustomerId last_id{};
  std::optional<config::Site> site;
  Revision site_revision{};
  std::map<std::string, std::string> tenant_names;  // see config/tenant_names.h

  [[nodiscard]] Format since(const void* field) const {
    return field == &tenant_names ? kIdentityFormat : Format{};
  }
};

struct CustomerRecord {
  Revision revision{};
  config::ExtendedCommunity own_target{};  // for whenever its config names none
  config::Customer config;

  template <class Archive>
  void fields(Archive& archive) {
    archive(revision, own_target, config);
    if (!Archive::kLoading) return;
    if (archive.format() < kTenantFormat) config::upgrade_to_tenants(config);
    for (config::Neighbour& each : config.neighbours)
      each.shutdown_message = config::without_unicode_controls(std::move(each.shutdown_message));
  }
};

struct TermRecord {
  std::optional<Term> term;
  Epoch started{};                // the highest at which a host has been seen serving
  Epoch proposed_over{};          // the epoch that was let out when the term was made
  bool planned = false;           // the term is a move, not a repair
  std::string move_to;            // the operator's request, until it is met or has failed
  std::string chosen_gate;        // by the operator, so not to be changed for the sake of racks
  bool left_preferred = false;    // for good: by a drain, a move or that host's death
  std::set<Incarnation> crashes;  // of hosts that were working for it
  size_t pardoned = 0;            // so many of them no longer count
  bool had_router = false;      // a session with one, which a sandbox that starts from config would not know
  bool gave_up_shadow = false;  // unused; release 0.2.1 stored it

  // The highest reading that the gate's standby may lack, as a serialized proto::Counts; see
  // site/counter_relay.h. A leader of 0.2.1 drops it, and with it the first term for which it can be relied
  // on.
  std::string unkept_counts;
  Epoch unkept_counts_from{};

  [[nodiscard]] Format since(const void* field) const {
    return field == &gave_up_shadow || field == &unkept_counts || field == &unkept_counts_from ? kTenantFormat
                                                                                               : Format{};
  }
};

// An outage is counted up to this, which also stands for one whose beginning nobody knows.
inline constexpr Duration kLongestOutage = 24h;

// For how long at most each customer had been out when the record was written; see outages.h.
struct OutagesRecord {
  struct Told {
    Duration outage{};
    std::vector<uint32_t> but_for;
  };

  int64_t unix_s = 0;
  Duration of_others = kLongestOutage;
  std::map<CustomerId, Duration> longer;
  std::string boot_id;              // of the machine whose clock was read
  std::map<CustomerId, Told> told;  // those of `longer` that had been out for less at some of their peers
};

enum class Role : uint8_t { host, io };
enum class DrainMark : uint8_t {
  none,
  keep_protection,
  allow_unprotected,
  for_patch,  // keeps protection too, and is the only one that a patch may remove
};

// The packets a second of a gate's customers when the site was last at its busiest; see planning/headroom.h.
struct PeakRecord {
  struct Rates {
    CustomerId customer{};
    int64_t at_gate = 0;
    int64_t at_owner = 0;

    bool operator==(const Rates&) const = default;
  };

  int64_t unix_s = 0;
  int64_t site_load = 0;
  std::vector<Rates> customers;

  bool operator==(const PeakRecord&) const = default;
};

struct NodeRecord {
  Process process;
  Role role = Role::host;
  std::string rack;
  uint64_t memory_bytes = 0;
  Format oldest_format{};
  DrainMark drain = DrainMark::none;
  CustomerId solo_for{};
  bool refill = false;           // a host is to be given its share; see refills.h
  uint64_t gate_failovers = 0;   // times that a standby took over unasked
  uint64_t copies_diverged = 0;  // of this process, and already in the totals
  Format newest_format{};
  bool is_outdated = false;  // by a new era: the node may have restarted in the writes that were lost
  std::optional<PeakRecord> peak;

  [[nodiscard]] Format since(const void* field) const { return field == &peak ? kTenantFormat : Format{}; }
  bool operator==(const NodeRecord&) const = default;
};

struct SessionCounts {
  uint32_t established = 0;
  uint32_t down = 0;

  bool operator==(const SessionCounts&) const = default;
};

// What a drained node's customers had when its drain began.
struct DrainRecord {
  std::map<CustomerId, bool> had_shadow;  // of those that are still to be seen through
  std::map<CustomerId, SessionCounts> sessions;
  std::set<CustomerId> had_standby;  // one that was ready; of those that are through a host's drain, a shadow
  Incarnation emptied{};             // the node's process, if it is known to hold nothing

  [[nodiscard]] Format since(const void* field) const { return field == &emptied ? kTenantFormat : Format{}; }
};

// Of a deleted customer; see catalog/last_counts.h. Each string is a serialized proto::Counts.
struct LastCountsRecord {
  uint64_t deleted_at_ms = 0;
  std::string whole;                      // the highest of those that lack no earlier ones
  std::map<uint32_t, std::string> parts;  // the others, by their first term
  bool covers_all_shown = false;          // no client has been shown more

  [[nodiscard]] bool empty() const { return deleted_at_ms == 0; }
  bool operator==(const LastCountsRecord&) const = default;
};

// What a customer has given up, but its gates may not know yet. Nobody else may have it until they do.
struct VacatedRecord {
  std::string customer;
  Revision revision{};  // the first without it; if there is none, the customer's present one
  std::set<Vni> vnis;
  std::optional<Ipv4Address> address;
  std::vector<Process> gates;                 // those that have not heard
  std::vector<config::SharedTarget> targets;  // held for longer; see catalog/vacated.h
  std::optional<config::Label> label;         // likewise, together with the address
  std::string tenant;                         // empty stands for `customer`
  bool is_retired = false;                    // only the label is left, which no other tenant is given
  std::vector<config::Tenure> tenures;        // its Internet access; from 0.2.1, earlier tenants' targets too
  bool hosts_have_let_go = false;             // of a deleted customer
  std::optional<MacAddress> mac;  // of one behind EVPN, whose gates have announced it below `mac_sequence`
  Epoch mac_sequence{};
  LastCountsRecord last_counts;
  std::vector<config::Tenure> retired_targets;  // see catalog/retired_targets.h

  [[nodiscard]] const std::string& tenant_or_name() const { return tenant.empty() ? customer : tenant; }
  [[nodiscard]] Format since(const void* field) const {
    return field == &tenant || field == &is_retired || field == &tenures || field == &hosts_have_let_go ||
                   field == &mac || field == &mac_sequence || field == &last_counts ||
                   field == &retired_targets
               ? kTenantFormat
               : Format{};
  }
};

// Where a revision stands that is to be rolled back unless it is confirmed.
enum class Trial : uint8_t { none, open, confirmed, rolled_back };

// Who asked for a change of config.
struct Signature {
  std::string action;  // apply, delete, rollback or restore
  std::string author;
  int64_t unix_time_s = 0;
  std::string comment;
  std::string request_id;
  std::string request_digest{};  // with an id, to tell another request that comes with the same

  [[nodiscard]] Format since(const void* field) const {
    return field == &request_digest ? kTenantFormat : Format{};
  }
  bool operator==(const Signature&) const = default;
};

// A customer has passed to another tenant in place: by a merger, or by a renaming of release 0.3.0.
struct Renaming {
  std::string customer;
  std::string from;
  std::string to;

  bool operator==(const Renaming&) const = default;
};

// What a tenant was called before a revision, and after it.
struct NewName {
  std::string tenant;  // its first name
  std::string from;
  std::string to;

  bool operator==(const NewName&) const = default;
};

struct RevisionRecord {
  Revision revision{};
  Signature signature;
  std::string site = "unchanged";  // or created, changed, deleted
  std::vector<std::string> created;
  std::vector<std::string> changed;
  std::vector<std::string> deleted;
  uint64_t unchanged = 0;
  Trial trial = Trial::none;
  std::vector<Renaming> renamings;
  std::vector<std::string> lost_tokens;  // the customers whose tokens it has revoked
  bool keeps_tokens = false;             // and so does the rollback that ends its trial
  std::vector<NewName> new_names;

  [[nodiscard]] Format since(const void* field) const {
    return field >= &renamings ? kTenantFormat : Format{};
  }
};

// A peer, or else a circuit, that an operator has disabled or enabled.
struct Switched {
  std::string customer;  // or a border
  std::string circuit;   // of a peer, the one that its config names
  std::optional<IpAddress> peer;

  bool operator==(const Switched&) const = default;
};

struct TrialRecord {
  uint32_t left_ms = 0;
  std::vector<Switched> switched;  // since it began; its rollback leaves those as they are

  bool operator==(const TrialRecord&) const = default;
};

// Release 0.2.1 knows only of a trial of the latest revision, under keys::kTrial. This is stored while there
// is more to know, and keeps that release from leading.
struct TrialsRecord {
  std::map<Revision, TrialRecord> open;

  [[nodiscard]] Format since(const void* /*field*/) const { return kPairsFormat; }
};

// What a revision replaced. Null is for what did not exist.
struct UndoRecord {
  bool has_site = false;
  std::optional<config::Site> site;
  std::map<std::string, std::optional<CustomerRecord>> customers;
};

struct Totals {
  uint64_t moves = 0;
  uint64_t moves_failed = 0;
  uint64_t bytes_copied = 0;
  uint64_t repairs = 0;         // terms made because a member was taken for failed
  uint64_t gate_failovers = 0;  // times that a standby took over unasked
  uint64_t copies_diverged = 0;

  bool operator==(const Totals&) const = default;
};

// In seconds since 1970.
struct Lifetime {
  int64_t from = 0;
  int64_t until = 0;

  bool operator==(const Lifetime&) const = default;
};

// Kept under the token's hash.
struct TokenRecord {
  Principal holder;
  uint64_t era = 0;  // in which an admin last vouched for it
  bool revoked = false;
  std::optional<Lifetime> lifetime{};

  // Release 0.2.1 knows of no readers and no expiry. It is shown such a token as that of no customer, which
  // it can list and revoke, and which may do nothing. If it writes the record anew, that is all that is left.
  template <class Archive>
  void fields(Archive& archive) {
    const bool is_limited = lifetime || holder.access == Access::reading;
    Principal shown = is_limited ? Principal{holder.name} : holder;
    std::optional<Principal> limited = is_limited ? std::optional(holder) : std::nullopt;
    archive(shown, era, revoked);
    archive.since(kTenantFormat, limited);
    archive.since(kTenantFormat, lifetime);
    if constexpr (Archive::kLoading) holder = limited.value_or(shown);
  }
};

struct AuditRecord {
  int64_t unix_s = 0;
  std::string who;  // empty if the token was unknown
  std::string role;
  std::string from;
  std::string what;
  uint16_t status = 0;
};

// A change's place in line; see receipts.h.
struct Ticket {
  uint64_t generation = 0;
  uint64_t number = 0;

  auto operator<=>(const Ticket&) const = default;
};

struct ReceiptRecord {
  Ticket ticket;
  std::string by;                     // the name of a token
  std::string request;                // in outline, to tell another that comes with the same ticket
  std::vector<std::string> subjects;  // exactly as 0.2.0 lists them, which tells a repeat by that
  std::string answer;

  // It overtakes by `subjects` and the first of these, but not by the second.
  std::vector<std::string> further_subjects;
  std::vector<std::string> spared_subjects;

  [[nodiscard]] Format since(const void* field) const {
    return field == &further_subjects || field == &spared_subjects ? kTenantFormat : Format{};
  }
};

struct PatchRecord {
  std::string id;
  std::string by;  // the name of a token
  std::string note;
};

// The processes, by node, that a patch's commands were to end. See api/patch_claim.h.
using PatchTargets = std::map<std::string, Incarnation>;

namespace keys {

inline constexpr char kLeader[] = "perch/leader";
inline constexpr char kPulse[] = "perch/leader/pulse";  // see LongStep; a read of kLeader has it too
inline constexpr char kState[] = "perch/state/";        // the prefix of all the others
inline constexpr char kCatalog[] = "perch/state/catalog";
inline constexpr char kFenced[] = "perch/state/fenced";
inline constexpr char kTotals[] = "perch/state/totals";
inline constexpr char kOutages[] = "perch/state/outages";
inline constexpr char kTrial[] = "perch/state/trial";
inline constexpr char kTrials[] = "perch/state/trials";
inline constexpr char kDeletionsSince[] = "perch/state/deletions-since";
inline constexpr char kPatch[] = "perch/state/patch";
inline constexpr char kPatchTargets[] = "perch/state/patch-targets";
inline constexpr char kAnsweredSwitches[] = "perch/state/answered-switches";
inline constexpr char kEra[] = "perch/state/era";
inline constexpr char kHistoryLost[] = "perch/state/history-lost";  // put by whoever set etcd back
inline constexpr char kForgottenTicket[] = "perch/state/forgotten-ticket";
inline constexpr std::string_view kEvents = "perch/state/events/";

std::string revision(Revision revision);
std::string undo(Revision revision, size_t piece = 0);
std::string deleted(Revision revision);
std::string customer(CustomerId id);
std::string term(CustomerId id);
std::string vacated(CustomerId id);
std::string node(std::string_view name);
std::string drain(std::string_view node);
std::string token(std::string_view hash);
std::string events(uint64_t segment);
std::string audit(uint64_t sequence);
std::string receipt(Ticket ticket, std::string_view by);

}  // namespace keys

// A value in etcd is the oldest format that may read it, an archive, and a checksum. A large archive is
// compressed, as a transaction of megabytes can cost etcd its leader; see journal/revisions.md. Values of
// format 4 have no checksum, and their fields no tags.
std::string pack(Bytes archive, Format needed);
struct Unpacked {
  Format format{};
  Buffer archive;
};
Result<Unpacked> unpack(std::string_view value);

std::string encode(const auto& record) {
  Buffer archive;
  TaggedSaver saver(archive);
  saver(record);
  return pack(archive, saver.needed());
}

template <class Record>
std::optional<Record> decode(std::string_view value) {
  const auto unpacked = unpack(value);
  if (!unpacked) return std::nullopt;
  return unpacked->format < kTenantFormat ? load<Record>(unpacked->archive, unpacked->format)
                                          : load_tagged<Record>(unpacked->archive);
}

// Says why decode() has refused the entry's value.
Error unreadable(const Entry& entry);

struct Stored {
  CatalogRecord catalog;
  std::set<Incarnation> fenced;
  Totals totals;
  OutagesRecord outages;
  std::map<CustomerId, CustomerRecord> customers;
  std::map<CustomerId, TermRecord> terms;
  std::map<CustomerId, VacatedRecord> vacated;
  std::map<std::string, NodeRecord> nodes;
  std::map<std::string, DrainRecord> drains;
  std::map<std::string, TokenRecord> tokens;
  std::map<uint64_t, AuditRecord> audit;
  std::map<uint64_t, std::string> events;  // left encoded: a damaged segment must not stop a leader
  std::map<Revision, RevisionRecord> revisions;
  std::map<Revision, std::string> undos;                 // left encoded: they are large, and seldom wanted
  std::map<Revision, std::vector<std::string>> deleted;  // by revisions that have left the history
  std::optional<Revision> deletions_since;               // every later deletion is known
  uint32_t trial_left_ms = 0;
  TrialsRecord trials;
  std::vector<ReceiptRecord> receipts;
  Ticket forgotten_ticket;
  std::optional<PatchRecord> patch;
  PatchTargets patch_targets;
  std::set<Ipv4Address> answered_switches;
  EraRecord era;
  bool history_lost = false;
};

// Fails on anything that it cannot read: a leader that overlooked a customer would have it deleted.
Result<Stored> decode_state(const Listing& listing);

}  // namespace perch::controller
