#pragma once

// Compares the I/O nodes' reports of their paths to the switches, and keeps each node's NodePaths.

#include "controller/site/flood_lists.h"
#include "controller/site/narrow_paths.h"
#include "controller/site/path_checks.h"
#include "controller/site/sole_words.h"

namespace perch::controller {

class PathReview {
 public:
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
  void review();
  void pass_on_strays();
  bool take_news();
  void survey();
  void doubt_reports();
  void note_reached(Ipv4Address address, const proto::SwitchPath& path);
  void insert(SwitchSet& set, Ipv4Address address) const;
  void review_node(Node& node);
  void review_quality(Node& node);
  void review_links();
  void keep_heard_routers();
  void review_unanswered();
  void review_mtus();
  void log_changes(const Node& node, const SwitchSet& lost);

  Cell& cell_;
  PathChecks checks_{cell_};
  SoleWords sole_words_{cell_};
  FloodLists flood_lists_{cell_};
  std::map<std::string, proto::StrayFrames> strays_;  // by node, since the last tick
  std::set<Ipv4Address> short_of_witnesses_;          // at some node
  std::set<Ipv4Address> reached_;                     // by some node that is up
  std::set<Ipv4Address> reached_cleanly_;
  std::set<Ipv4Address> unanswered_;  // by every node that is up and has tested them
  std::set<Ipv4Address> carrying_;    // traffic, although they ignore probes
  std::set<Ipv4Address> confirmed_;   // reached on the word of the core, or of two customers
  std::map<Ipv4Address, proto::Switch::Router> sole_witnesses_;  // where a node hears only one customer
  std::set<Ipv4Address> has_answered_;  // stored, since a patch restarts all who have seen it
  std::set<Ipv4Address> silent_;
  std::vector<NarrowPaths> narrow_;
  std::vector<Incarnation> witnesses_;
  uint64_t switches_version_ = 0;
  uint64_t ticks_ = 0;
  bool has_ripe_check_ = false;
  bool has_unkept_news_ = false;
};

}  // namespace perch::controller
