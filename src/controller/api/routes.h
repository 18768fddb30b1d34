#pragma once

// Every request of the API: its handler, who may make it, and how sure the leader must be of its answer.

#include "controller/api/handlers.h"

namespace perch::controller {

// What must be known before an answer leaves.
enum class Needs : uint8_t {
  leadership,  // that nobody can have taken over yet
  settled,     // and that it shows nothing uncommitted
  barrier,     // that we led after the request came
  commit,      // the same, for a request that may have written
};

// Whose reports must be newer than the request, for an answer that may say "protected", "healthy" or "done".
enum class Reports : uint8_t { none, of_customer, of_site };

struct Route {
  std::string_view method;
  std::string_view pattern;
  Answer (*handler)(const Call&);
  Needs needs;
  // The least role that may ask. A customer's token passes only where the first * is its own customer.
  Access access = method == "GET" ? Access::reading : Access::admin;
  Reports reports = Reports::none;
  // In place of a handler, for a request that a node answers.
  void (*relay)(const Call&, Reply) = nullptr;
};

struct Match {
  const Route* route = nullptr;    // if there is one
  std::vector<std::string> names;  // what stood for each *
};

Match find_route(const Request& request);

}  // namespace perch::controller
