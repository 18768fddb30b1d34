#pragma once

// Two peers that pass on the same routes, each at its own pace: a site's borders. If their paths simply
// competed, the slower one would bring back what the faster has replaced or withdrawn.
//
// A route has no version, so which of two copies is older is told from the order of their arrival. These are
// rules 1 to 8 of src/border/rules.md, which explains the words. Change spec/borders.pml first.

#include <map>
#include <set>

#include "routing/lost_border.h"
#include "routing/route.h"

namespace perch::routing {

struct TableState;
class RouteWriter;
enum class PathId : uint32_t;

class BorderPair {
 public:
  using Peers = std::array<PeerId, 2>;

  [[nodiscard]] bool has(PeerId peer) const { return peer == sides_[0].peer || peer == sides_[1].peer; }

  // See Table::review_borders().
  void review(TableState& table, Time now, Peers peers);
  [[nodiscard]] Time deadline() const;
  [[nodiscard]] bool may_have_holds() const { return position_ || release_at_ != kNever; }
  [[nodiscard]] bool has_work() const {
    return position_ || has_due_in_queue() || (lost_ && lost_->has_work());
  }
  void release_slice(TableState& table);  // of the holds that are over

  void note_lost_peer(PeerId border);

  // See Table::take_pes_to_ping().
  [[nodiscard]] Time ping_at() const { return pinged_.empty() ? kNever : ping_at_; }
  std::vector<Ipv4Address> take_pes_to_ping(Time now);
  [[nodiscard]] bool pings(Ipv4Address pe) const { return pinged_.contains(pe); }
  void note_answer(Time now, Ipv4Address pe);

  // See Table::outvote_stale().
  bool outvote_stale(PeerId peer);

  // In place of RouteWriter::put(), for a path of one of the two.
  void put(TableState& table, RouteWriter& writer, const Prefix& prefix, PathName name, PathId path);

  template <class Archive>
  void fields(Archive& archive) {
    // Release 0.2.1 has no queue, so it is told that `held_` lacks some.
    bool are_all_in_held = false;
    bool has_held_overflowed = true;
    archive(sides_, rds_, position_, release_at_, now_, lost_, held_, are_all_in_held, has_held_overflowed);
    archive.advisory(pinged_, ping_at_, queued_, queued_bytes_, are_all_listed_, has_overflowed_);
    archive.require(Time{} <= now_ && now_ < kNever - 1h);
  }

 private:
  class Change;

  struct Side {
    PeerId peer = kNoPeer;
    uint32_t generation = 0;                         // of its routes, which changes when it loses a session
    bool is_released = false;                        // the walk that is under way ends all its holds
    std::set<config::RouteDistinguisher> behind_in;  // when it last lost a session
    Time lacks_a_peer_until{};
    Time news_until{};  // see lost_border.h

    template <class Archive>
    void fields(Archive& archive) {
      archive(peer, generation, is_released, behind_in);
      archive.advisory(lacks_a_peer_until, news_until);
    }
  };

  // What is known of one side's pace in one RD.
  struct Pace {
    Time lags_until{};
    uint32_t owed_withdrawals = 0;  // that the other has sent first
    Time owes_until{};
    bool has_paid = false;  // some of those
    bool is_mixed = false;  // and some of those routes have been announced again
    Time echoes_until{};    // its new routes may be ones that the other has withdrawn

    void forget_debts() { *this = {.lags_until = lags_until, .echoes_until = echoes_until}; }

    template <class Archive>
    void fields(Archive& archive) {
      archive(lags_until, owed_withdrawals);
      archive.advisory(owes_until, has_paid, is_mixed, echoes_until);
    }
  };

  struct Paces {
    std::array<Pace, 2> of;
    Time kept_until{};
    uint64_t last_in_use = 0;  // of withdrawn routes, by a hash: the side whose copy was

    template <class Archive>
    void fields(Archive& archive) {
      archive(of, kept_until);
      archive.advisory(last_in_use);
    }
  };

  // The PE of a stand-in for a copy that leads elsewhere.
  struct PingedPe {
    Time trusted_until{};
    Time kept_until{};
  };

  [[nodiscard]] size_t side_of(PeerId peer) const { return peer == sides_[0].peer ? 0 : 1; }
  [[nodiscard]] bool has_lost_a_peer(size_t side) const { return now_ < sides_[side].lacks_a_peer_until; }
  Time end_of_hold(size_t side, uint16_t hold, std::optional<Ipv4Address> pe);
  void expire_paces();
  Paces* find_paces(config::RouteDistinguisher rd);
  Paces& note_paces(config::RouteDistinguisher rd);
  void release_all(size_t side);
  void start_walk();
  void list(const Prefix& prefix, Time hold_ends_at);
  void give_up_queue();
  [[nodiscard]] bool has_due_in_queue() const { return !queued_.empty() && queued_.begin()->first <= now_; }
  Prefix take_from_queue();
  void unlist_if_free(TableState& table, const Prefix& prefix);

  std::array<Side, 2> sides_;
  std::map<config::RouteDistinguisher, Paces> rds_;
  std::optional<Prefix> position_;  // of the walk that ends holds
  Time release_at_ = kNever;        // when the next begins
  Time now_{};
  std::optional<LostBorder> lost_;
  std::map<Ipv4Address, PingedPe> pinged_;
  Time ping_at_{};

  // Nearly every change makes a short hold, so a walk goes by this list of the prefixes that may have one.
  // Those that do not fit are queued by the ends of their holds, packed, and looked at only then. While both
  // lack some, the walk goes through the whole table and makes them anew.
  std::set<Prefix> held_;
  std::map<Time, Buffer> queued_;
  uint64_t queued_bytes_ = 0;
  bool are_all_listed_ = false;
  bool has_overflowed_ = true;  // since the latest walk began
};

}  // namespace perch::routing
