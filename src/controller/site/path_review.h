#pragma once

// Compares the I/O nodes' reports of their paths to the switches, and keeps each node's NodePaths.

#include "controller/site/flood_lists.h"
#include "controller/site/narrow_paths.h"
#include "controller/site/sole_words.h"

namespace perch::controller {

class PathReview {
 public:
  // The nodes' reports do not arrive together, so a fault counts once it has been seen in this many of the
  // leader's ticks. That is as long as a report is believed, and a stall of the leader adds one tick at most.
  static constexpr int kTicksToConfirm = 10;

  PathReview(Cell& cell, const Stored& stored) : cell_(cell), has_answered_(stored.answered_switches) {}

  void tick();

  // Of an I/O node.
  void on_report(Node& node, const proto::Report& report);

  // Switches that answer no node.
  [[nodiscard]] const std::set<Ipv4Address>& silent() const { return silent_; }
  [[nodiscard]] bool has_answered(Ipv4Address address) const { return has_answered_.contains(address); }
  [[nodiscard]] const FloodLists& flood_lists() const { return flood_lists_; }
  [[nodiscard]] const std::vector<NarrowPaths>& narrow() const { return narrow_; }
  [[nodiscard]] size_t reached() const { return reached_.size(); }

 private:
  // A node and a switch, and whether the path is only poor. With no node, the switch answers none.
  using Fault = std::tuple<std::string, Ipv4Address, bool>;

  void review();
  void pass_on_strays();
  bool take_news();
  void survey();
  void note_reached(Ipv4Address address, const proto::SwitchPath& path);
  void insert(SwitchSet& set, Ipv4Address address) const;
  bool confirm(Fault fault);
  void review_node(Node& node);
  void review_quality(Node& node);
  void review_links();
  void keep_heard_routers();
  void review_unanswered();
  void review_mtus();
  void log_changes(const Node& node, const SwitchSet& lost);

  Cell& cell_;
  SoleWords sole_words_{cell_};
  FloodLists flood_lists_{cell_};
  std::map<std::string, proto::StrayFrames> strays_;  // by node, since the last tick
  std::map<Ipv4Address, proto::Grade> best_grades_;   // among the nodes that reach them
  std::set<Ipv4Address> short_of_witnesses_;          // at some node
  std::set<Ipv4Address> reached_;                     // by some node that is up
  std::set<Ipv4Address> unanswered_;                  // by every node that is up and has tested them
  std::set<Ipv4Address> carrying_;                    // traffic, although they ignore probes
  std::set<Ipv4Address> confirmed_;                   // reached on the word of the core, or of two customers
  std::map<Ipv4Address, proto::Switch::Router> sole_witnesses_;  // where a node hears only one customer
  std::set<Ipv4Address> has_answered_;  // stored, since a patch restarts all who have seen it
  std::set<Ipv4Address> silent_;
  std::vector<NarrowPaths> narrow_;
  std::map<Fault, uint64_t> seen_since_;  // in ticks
  std::map<Fault, uint64_t> seen_before_;
  std::vector<Incarnation> witnesses_;
  uint64_t switches_version_ = 0;
  uint64_t ticks_ = 0;
  bool awaits_confirmation_ = false;
  bool has_unkept_news_ = false;
};

}  // namespace perch::controller
