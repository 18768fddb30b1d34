#pragma once

// Accounts for every numbered packet of one shard.
//
// A packet waits here until it arrives or its time is up, and packets are closed in the order of their
// sending. So each customer's gaps and stalls can be read off in one pass, and the ledger is short unless
// something is missing.

#include <deque>

#include <boost/container/deque.hpp>
#include <boost/container/small_vector.hpp>

#include "lab/check/recorder.h"
#include "lab/model/prefix_space.h"

namespace perch::lab {

inline constexpr Duration kPacketPatience = 2s;

// Where a packet leaves Perch. Either reflector stands for the backbone, and is written as peer 0; the
// customer is then the one whose label the packet has, which may be a namesake in another site.
struct Exit {
  CustomerIndex customer = 0;
  PeerIndex peer = 0;

  bool operator==(const Exit&) const = default;
};

enum class PacketKind : uint8_t { load, probe, crossing };  // the last on its way on from the backbone

struct SentPacket {
  Time at{};
  ShortPrefix destination;
  CustomerIndex customer = 0;
  Exit exit;
  uint16_t size = 0;
  uint8_t entry = 0;  // the switch that sent it: a reflector's number, or kReflectors for the customers'
  PacketKind kind = PacketKind::load;
  bool apart = false;
  uint16_t sender = 0;  // stands for its source address

  [[nodiscard]] Direction direction() const { return is_reflector(entry) ? Direction::down : Direction::up; }
};

struct Arrival {
  Exit exit;
  uint8_t at_switch = 0;  // numbered as SentPacket::entry
  bool intact = true;
  uint64_t number = 0;
  CustomerIndex customer = 0;  // who sent it, by its own account
  ShortPrefix destination;
  uint16_t size = 0;
};

// One way in which a packet could have come to the wrong exit of the right customer.
struct Detour {
  // The exits whose routes the sandbox would have had to lose, or to be out of date about. Never empty.
  // Here each reflector stands for itself.
  boost::container::small_vector<Exit, 2> unless_lapsed;
  bool by_withdrawn_route = false;
};

// What the routing model and the sessions have to say of a packet that did not go where it should.
class Witness {
 public:
  virtual ~Witness() = default;

  // Its route changed between its sending and `until`.
  [[nodiscard]] virtual bool overtaken(const SentPacket& packet, Time until) const = 0;
  // The longest match led there at some moment, as such changes took effect.
  [[nodiscard]] virtual bool changes_lead_to(const SentPacket& packet, Exit taken) const = 0;
  // One for each route that holds its destination and leads there, or once did.
  [[nodiscard]] virtual std::vector<Detour> detours_of(const SentPacket& packet, Exit taken) const = 0;
  // The session that brings that exit's routes was lost about when the packet was sent.
  [[nodiscard]] virtual bool lapsed(const SentPacket& packet, Exit exit) const = 0;
  // That may yet be taken back, as a session that went unheard about then may survive.
  [[nodiscard]] virtual bool is_lapse_in_doubt(const SentPacket& packet) const = 0;
  // The routes that hold its destination and their last changes, as evidence.
  [[nodiscard]] virtual std::string describe_routes(const SentPacket& packet) const = 0;
};

class Ledger {
 public:
  Ledger(const Plan& plan, const Witness& witness, Recorder& recorder)
      : plan_(plan), witness_(witness), recorder_(recorder), flows_(plan.customers().size()) {}

  // Returns the packet's number.
  uint64_t sent(const SentPacket& packet);
  void arrived(Time now, const Arrival& arrival);
  // For a packet that has no number.
  void check_isolation(Time now, const Arrival& arrival);
  void misdelivered(Time now, const Arrival& arrival);

  // Closes the packets that have arrived or whose time is up; at kNever, all of them. False if there
  // were more than `most`.
  bool close(Time now, size_t most = SIZE_MAX);
  [[nodiscard]] size_t in_flight() const { return open_.size() + suspects_.size(); }

 private:
  struct Entry : SentPacket {
    Time arrived = kNever;
    uint32_t arrival_number = 0;  // orders those that arrived at one time
    bool overtaken = false;       // by any packet between the same two switches
  };

  using LargeBlocks = boost::container::deque_options_t<boost::container::block_size<1024>>;

  // A sandbox may give a session up a hold time before the peer does, so a verdict on a detour has to wait.
  struct Suspect {
    SentPacket packet;
    Arrival arrival;
    std::vector<Detour> detours;
    std::string evidence{};  // taken on arrival, as the routes go on changing
  };

  // One customer's packets in one direction.
  struct Flow {
    Time lost_since = kNever;     // the first of the losses since the last delivery
    Time waiting_since = kNever;  // the first of those losses that were sent without a pause
    Time last_sent{};
    Time last_arrival{};
    std::array<uint64_t, 6> highest{};  // by entry and exit switch, as only they keep their order
  };

  // The last packet that was closed of one sender to one destination.
  struct FlowEnd {
    uint64_t flow = 0;
    Time arrived{};
    uint32_t arrival_number = 0;
  };

  [[nodiscard]] bool same_vpn(CustomerIndex a, CustomerIndex b) const;
  Flow& flow_of(const SentPacket& packet);
  void deliver(Time now, Entry& entry, const Arrival& arrival);
  void went_astray(Time now, Entry& entry, const Arrival& arrival);
  [[nodiscard]] bool has_lapsed(const Suspect& suspect) const;
  bool judge(const Suspect& suspect, bool last_chance);
  void acquit(const Suspect& suspect);
  void convict(const Suspect& suspect);
  void prefetch_for_closing();
  void close(const Entry& entry);
  bool is_reordered(const Entry& entry);
  void close_counted(const Entry& entry);
  [[nodiscard]] std::string describe(const Arrival& arrival) const;

  const Plan& plan_;
  const Witness& witness_;
  Recorder& recorder_;
  boost::container::deque<Entry, void, LargeBlocks> open_;
  std::deque<Suspect> suspects_;
  std::deque<Suspect> in_doubt_;  // whose only excuse is a session that may survive
  uint64_t first_open_ = 0;       // the number of the front entry
  uint64_t unexamined_ = 0;       // the first that has not been asked whether it was overtaken
  std::vector<bool> seen_;        // by number
  std::vector<std::unique_ptr<std::array<Flow, 2>>> flows_;
  std::vector<FlowEnd> flow_ends_;  // a cache
  uint32_t arrivals_ = 0;
};

}  // namespace perch::lab
