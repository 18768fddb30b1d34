#pragma once

// What operators ask of a host's sandboxes, by way of the leader: `perch show` and `perch ping`.

#include "host/pages.h"
#include "host/pings.h"

namespace perch::host {

class Queries {
 public:
  Queries(std::string host_name, Replicas& replicas, node::Agenda& agenda, const runtime::Network& network,
          node::Reply reply);
  Queries(const Queries&) = delete;

  void start(Time now, const proto::Query& query);

  // Call once a round. Returns when to call it again.
  Time poll(Time now) { return std::min(pings_.poll(now), pages_.poll(now)); }

 private:
  [[nodiscard]] Result<nlohmann::json> ask(CustomerId id, const std::string& what,
                                           const nlohmann::json& arguments) const;

  std::string host_name_;
  const Replicas& replicas_;
  const runtime::Network& network_;
  node::Reply reply_;
  Pings pings_;
  Pages pages_;
};

}  // namespace perch::host
