#pragma once

// A customer that asks for its routes over and over, with a token of its own, for as long as this lives.

#include <thread>

#include "lab/operator/desk.h"

namespace perch::lab {

class QueryFlood {
 public:
  static Result<std::unique_ptr<QueryFlood>> start(Desk& desk, const step::Flood& flood);

  // Says how the requests fared. It is an error if none was answered.
  Result<> stop();

 private:
  QueryFlood(Desk& desk, const security::SiteContext& site, const step::Flood& flood);
  void ask(const std::stop_token& stop);

  Desk& desk_;
  Api api_;
  const uint32_t controllers_;
  const std::string customer_;
  const Duration began_;
  const double per_s_;
  std::atomic<uint64_t> turns_ = 0;
  std::atomic<uint64_t> answered_ = 0;
  std::atomic<uint64_t> rate_limited_ = 0;
  std::atomic<uint64_t> failed_ = 0;
  std::vector<std::jthread> clients_;
};

}  // namespace perch::lab
