#include "controller/planning/copy_queue.h"

#include "controller/planning/moves.h"

namespace perch::controller {
namespace {

constexpr int64_t kLargeBytes = 4 << 20;
constexpr int kSmallAtOnce = 12;
constexpr int kLargeAtOnce = 2;

// Each gate that moves announces itself on all the customer's circuits.
constexpr int kGatesAtOnce = 32;

struct Waiting {
  bool is_protected = false;
  int64_t bytes = 0;
  CustomerId id{};
  Seat seat{};
  bool is_border = false;  // its copy is the longest by far, so it has a lane of its own and begins at once

  auto operator<=>(const Waiting&) const = default;
};

class Lanes {
 public:
  enum class Way : uint8_t { in, out };

  [[nodiscard]] bool has_room(const Process& node, Way way, const Waiting& move) {
    const int limit = move.seat == Seat::gate ? kGatesAtOnce : is_large(move) ? kLargeAtOnce : kSmallAtOnce;
    return used(node, way, move) < limit;
  }

  int& used(const Process& node, Way way, const Waiting& move) {
    return used_[{node.incarnation, way, is_large(move), move.is_border}];
  }

  void occupy(const Move& move, const Waiting& as) {
    ++used(move.to, Way::in, as);
    if (move.source) ++used(*move.source, Way::out, as);
  }

 private:
  static bool is_large(const Waiting& move) { return move.seat != Seat::gate && move.bytes >= kLargeBytes; }

  std::map<std::tuple<Incarnation, Way, bool, bool>, int> used_;
};

// The shadow, to spare the owner, unless its lane is full. A border's two copies come one from each, or they
// would take twice as long. Between builds only the owner will do.
const Process* choose_source(const Cell& cell, const Customer& customer, const Waiting& move, Lanes& lanes) {
  const auto has_room = [&](const Process& host) { return lanes.has_room(host, Lanes::Way::out, move); };
  const Process* shadow = customer.standing_shadow();
  const auto has_owners_build = [&](const Process& host) {
    return cell.fleet.share_a_build(host, *customer.serving());
  };
  const auto borders_from = [&](const Process& host) {
    return move.is_border ? lanes.used(host, Lanes::Way::out, move) : 0;
  };
  if (shadow && customer.in_step(*shadow) && cell.fleet.up(*shadow) && has_room(*shadow) &&
      borders_from(*shadow) <= borders_from(*customer.serving()) && has_owners_build(*shadow) &&
      has_owners_build(customer.move(move.seat)->to)) {
    return shadow;
  }
  return has_room(*customer.serving()) ? customer.serving() : nullptr;
}

// A pair's borders move in turn, so that one of them always has its hosts to itself. One that lacks a shadow
// waits for nobody, nor does anybody wait for one that is stuck, or whose copy has been made ahead.
bool awaits_other_border(const Cell& cell, const Customer& customer, const Waiting& waiting) {
  if (!customer.is_border() || !waiting.is_protected) return false;
  return std::ranges::any_of(cell.border_ids, [&](const auto& entry) {
    const Customer& other = cell.customers.at(entry.second);
    return other.id != customer.id && other.config().pair() == customer.config().pair() &&
           other.obstacle.empty() && is_moving(other) &&
           std::ranges::any_of(other.moves,
                               [](const auto& move) { return move.second.phase != Phase::queued; });
  });
}

void try_to_begin(Cell& cell, const Waiting& waiting, Lanes& lanes) {
  Customer& customer = cell.customers.at(waiting.id);
  Move& move = customer.moves.at(waiting.seat);
  if (awaits_other_border(cell, customer, waiting)) return;
  // A target that has the customer already, from an earlier leader or an earlier term, waits for nobody.
  const bool under_way = customer.replica(move.to) != nullptr;
  if (!under_way && !lanes.has_room(move.to, Lanes::Way::in, waiting)) return;
  if (!under_way && waiting.seat != Seat::gate) {
    const Process* source = choose_source(cell, customer, waiting, lanes);
    if (!source) return;
    move.source = *source;
  }
  move.phase = Phase::copying;
  move.since = cell.now();
  lanes.occupy(move, waiting);
  cell.to_plan.insert(customer.id);
  if (waiting.seat == Seat::gate) return;
  cell.log({"copying", customer.name(), waiting.seat,
            fmt::format("{} to {}, {} kB{}", to_string(waiting.seat), move.to.node, waiting.bytes >> 10,
                        move.source ? " from " + move.source->node : "")});
}

}  // namespace

void admit_moves(Cell& cell) {
  Lanes lanes;
  std::vector<Waiting> queue;
  for (const CustomerId id : cell.moving) {
    const Customer& customer = cell.customers.at(id);
    // It may wait for long, as for a fence, and its moves are not reviewed meanwhile.
    if (customer.stuck_since && !customer.obstacle.empty()) continue;
    const Process* shadow = customer.standing_shadow();
    for (const auto& [seat, move] : customer.moves) {
      const Waiting waiting{shadow && customer.in_step(*shadow), customer.footprint(), id, seat,
                            customer.is_border()};
      if (move.phase == Phase::queued) {
        if (!customer.stuck_since || customer.relieved) queue.push_back(waiting);
      } else if (seat == Seat::gate || (move.phase == Phase::copying && !customer.in_step(move.to))) {
        lanes.occupy(move, waiting);
      }
    }
  }
  std::ranges::sort(queue);
  for (const Waiting& waiting : queue) try_to_begin(cell, waiting, lanes);
}

}  // namespace perch::controller
