#pragma once

// Finds the I/O nodes that are missing from a switch's flood list. Such a node passes the test of its path,
// since those replies are unicast, but as a gate it would never hear a router's ARP request.
//
// In each round, one node has a few routers send replies that their switches must flood
// (io/underlay/flood_probes.h). Lists are kept by VNI, so the rounds go through every circuit with a known
// router. A circuit on which one node hears the reply and another does not is tested in every round, until
// that node hears it too.
//
// A reply that no node hears proves nothing, as a switch need not flood unknown unicast, nor a router reply
// by broadcast. So that list is only *untested*, unless the switch used to flood it and now floods nothing.
//
// An EVPN leaf makes its lists from the nodes' routes, and floods a VNI only to those that hold its
// customers. So it is not tested, and a node with no session to the fabric is missing from all its lists.

#include "controller/site/cell.h"

namespace perch::controller {

class FloodLists {
 public:
  explicit FloodLists(Cell& cell) : cell_(cell) {}

  void on_report(Node& node, const proto::Report& report);
  void tick();

  // The VNIs of that switch from whose lists the node is known to be missing. There may be more.
  [[nodiscard]] std::set<Vni> vnis_lacking(const Node& node, Ipv4Address its_switch) const;

  [[nodiscard]] std::map<Ipv4Address, std::set<uint32_t>> untested() const;  // the VNIs, by switch
  [[nodiscard]] std::set<Ipv4Address> stopped() const;  // the switches that no longer flood to any node

 private:
  using Port = std::pair<Ipv4Address, Vni>;

  // A circuit on which a node has missed flooded replies.
  struct Suspect {
    Switches::Router router;
    int64_t missed = 0;  // rounds in a row
  };
  using Suspects = std::map<Vni, Suspect>;

  struct Test {
    Ipv4Address its_switch;
    std::vector<Switches::Router> routers;
    std::set<Vni> answering;  // circuits with a router that answers the asker's other probes
  };

  // What has come of the tests of one switch, whichever node heard it.
  struct Flooding {
    std::set<Vni> of_unicast;   // circuits on which it has ever flooded unknown unicast
    std::map<Vni, int> misses;  // tests in a row, of those that are `answering`
    int silent_rounds = 0;      // in a row, with a miss among `of_unicast`
    bool was_silent = false;    // in its last round
  };

  void judge(const Test& test, const Node& node);
  void judge_flooding(const Test& test);
  [[nodiscard]] bool can_hear(const Node& node, Ipv4Address its_switch) const;
  void judge_sessions();
  void update_unlisted(Node& node);
  void begin_round();
  void plan_test(const Node& asker, Ipv4Address its_switch, size_t routers, proto::FloodProbes& order);

  Cell& cell_;
  uint64_t ticks_ = 0;
  Ipv4Address last_tested_;
  std::map<std::string, std::map<Ipv4Address, Suspects>> suspects_;  // by node
  std::map<Ipv4Address, int> rounds_without_unicast_;
  std::map<Ipv4Address, Flooding> flooding_;
  std::map<std::string, int> rounds_without_session_;  // by node

  // The present round.
  Time began_at_{};
  std::vector<Test> tests_;
  std::map<Port, std::set<std::string>> hearers_;
};

}  // namespace perch::controller
