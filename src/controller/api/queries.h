#pragma once

// Passes `perch show` to a customer's owner, or a capture to its gate, and its answer back.

#include "controller/api/api.h"
#include "controller/site/cell.h"

namespace perch::controller {

class Queries {
 public:
  explicit Queries(Cell& cell) : cell_(cell) {}
  ~Queries();

  void ask(const Customer& customer, const std::string& what, std::string arguments_json, Reply reply);
  void ask(const Node& node, const Customer& customer, const std::string& what, std::string arguments_json,
           Reply reply);
  void on_answer(const proto::Answer& answer);
  void tick();

 private:
  struct Open {
    std::string node;
    Time deadline{};
    Reply reply;
  };

  Cell& cell_;
  std::map<uint64_t, Open> open_;
  uint64_t last_id_ = 0;
};

}  // namespace perch::controller
