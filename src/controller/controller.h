#pragma once

// The logic of `perchd controller`. docs/controller.md says how it works.

#include <memory>

#include "controller/api/api.h"
#include "controller/api/token_files.h"
#include "controller/site/options.h"
#include "controller/store/store.h"
#include "runtime/node.h"

namespace perch::controller {

class Controller final : public runtime::Node {
 public:
  // The store must run no callback once the controller is destroyed.
  Controller(Options options, runtime::Network& network, Store& store);
  ~Controller() override;

  // Replies exactly once, within this call or later. Follow it with poll().
  void handle(Request request, Reply reply);

  void on_message(runtime::StreamId stream, Bytes message) override;
  void on_closed(runtime::StreamId stream, runtime::CloseReason reason) override;
  Time poll() override;
  void measure(Metrics& metrics) override;

  // A leader gives up the lead, so that another takes it at once.
  void leave() override;
  [[nodiscard]] bool has_left() const override;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace perch::controller
