#pragma once

#include <gtest/gtest.h>

#include "../credentials.h"
#include "node/fabric.h"
#include "ownership/timing.h"
#include "wiretap.h"

namespace perch::node {

using security::NodeRole;

struct End {
  End(uint64_t incarnation, uint32_t address, NodeRole role)
      : End(incarnation, address, test::credentials_for({"node", role, {address}})) {}
  End(uint64_t incarnation, uint32_t address, std::shared_ptr<const security::Credentials> own,
      uint16_t port = 7400)
      : self{"node", Incarnation{incarnation}, {{address}, port}},
        credentials(std::move(own)),
        fabric(self, 1400, network, credentials) {}

  void poll() {
    fabric.poll(network.time);
    fabric.flush();
  }

  // The last of what `from` has sent.
  std::optional<Bundle> hear(End& from) {
    std::optional<Bundle> bundle;
    for (const auto& sent : std::exchange(from.network.sent, {})) {
      bundle = fabric.receive(network.time, {from.self.endpoint, sent.bytes});
    }
    return bundle;
  }

  ownership::Process self;
  std::shared_ptr<const security::Credentials> credentials;
  Wiretap network;
  Fabric fabric;
};

class FabricTest : public testing::Test {
 protected:
  FabricTest() { run_for(50ms); }

  void run_for(Duration span, bool gate_heard = true, bool host_heard = true) {
    for (Duration done{}; done < span; done += 1ms) {
      for (End* end : {&gate, &host}) {
        end->network.time += 1ms;
        end->poll();
      }
      gate_heard ? void(host.hear(gate)) : gate.network.sent.clear();
      host_heard ? void(gate.hear(host)) : host.network.sent.clear();
    }
  }

  ownership::Liveness host_liveness() { return gate.fabric.liveness(host.self.incarnation); }

  End gate{1, 1, NodeRole::io};
  End host{2, 2, NodeRole::host};
  Watch watch = gate.fabric.watch(host.self);
};

}  // namespace perch::node
