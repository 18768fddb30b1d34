#pragma once

// Someone who keeps moving customers, draining nodes and changing config, whatever else is going on.

#include "client.h"
#include "outside.h"

namespace perch::sim {

class Operator {
 public:
  Operator(Timeline& timeline, Site& site, Outside& outside, const lab::Plan& plan, uint64_t seed)
      : timeline_(timeline),
        site_(site),
        client_(timeline, site),
        outside_(outside),
        plan_(plan),
        random_{seed},
        configs_(plan.customers().size()) {}

  void apply_all();

  struct Habits {
    Duration mean_gap;  // between two changes
    double gate_moves;  // the share of the moves and drains that concern I/O nodes
  };
  void start(Habits habits);
  void set_mean_gap(Duration gap) { habits_.mean_gap = gap; }

  void rest() { stopped_ = true; }

  // Makes no more changes, and takes the drain marks off.
  void stop();

  // Nothing is under way, and the controllers say that all is well. Asks them again with each call.
  bool is_content();
  // By their last answer the same, but for sessions that they still call flapping.
  [[nodiscard]] bool is_content_but_for_flapping() const;
  [[nodiscard]] std::string complaint() const { return wrongly_accepted_ + status_.dump(); }

 private:
  struct Config {
    lab::ConfigVersion version = 0;
    bool in_flight = false;
  };

  [[nodiscard]] bool has_nothing_under_way() const;
  void make_next_change();
  Machine& any_node();
  void move();
  void drain_or_undrain();
  void change_config();
  void undrain_all();

  // Repeats the command until it is acknowledged, which the API says is safe.
  void insist(std::string path, nlohmann::json body, std::function<void()> acknowledged = {});

  // Stands for a request that was given up long ago. It would undo a change, and must be refused.
  void send_without_ticket(const std::string& path, const nlohmann::json& body);

  Timeline& timeline_;
  Site& site_;
  Client client_;
  Outside& outside_;
  const lab::Plan& plan_;
  Random random_;
  Habits habits_{};
  std::vector<Config> configs_;
  std::set<std::string> drained_;
  bool stopped_ = false;
  int insisting_ = 0;
  bool asking_ = false;
  nlohmann::json status_;
  std::string wrongly_accepted_;
};

}  // namespace perch::sim
