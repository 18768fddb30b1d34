#pragma once

#include "../node/wiretap.h"

namespace perch::io {

// A Wiretap whose outside socket can have a wait that follows from how fast it is read.
struct SlowSocket : node::Wiretap {
  // An overloaded gate has read what came in `span`, which `took` it so long.
  void read(Duration span, Duration took) {
    read_to = read_to.value_or(time) + span;
    time = std::max(time + took, *read_to);
    present_load = {.is_overloaded = true, .is_behind = time > *read_to};
  }

  [[nodiscard]] Time drained_at(runtime::Socket socket) const override {
    return socket == runtime::Socket::outside && read_to ? *read_to : Wiretap::drained_at(socket);
  }

  std::optional<Time> read_to;
};

}  // namespace perch::io
