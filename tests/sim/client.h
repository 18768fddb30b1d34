#pragma once

// Makes changes by the rules of `perch` (cli/sites/client.cc), in virtual time. Site::call picks the
// controller for each try, and gives up on it sooner than `perch`, so more tries arrive late.

#include "site.h"

namespace perch::sim {

class Client {
 public:
  Client(Timeline& timeline, Site& site) : timeline_(timeline), site_(site) {}

  // One command: takes a ticket, and shows it with every try.
  void change(std::string path, nlohmann::json body, Site::Answer answer = {});

  // No command is running. Tries that were given up may still be on their way.
  [[nodiscard]] bool is_idle() const { return running_ == 0; }

 private:
  struct Change {
    std::string path;
    nlohmann::json body;
    Site::Answer answer;
    int tickets = 0;
  };

  using Outcome = std::function<void(int status, const nlohmann::json& body, bool in_doubt)>;

  struct Call {
    std::string method;
    std::string target;
    nlohmann::json body;
    Time ends_at;
    Outcome done;
    size_t tries = 0;
    bool in_doubt = false;
  };

  void take_ticket(Change change);
  void send(const Change& change, const std::string& ticket);
  void finish(const Change& change, int status, const nlohmann::json& body);
  void try_controllers(Call call);

  Timeline& timeline_;
  Site& site_;
  int running_ = 0;
};

}  // namespace perch::sim
