#include "client.h"

namespace perch::sim {
namespace {

using Json = nlohmann::json;

constexpr Duration kElectionTime = 5s;
constexpr Duration kPauseBetweenRounds = 250ms;
constexpr int kMostTickets = 10;

bool is_overtaken(int status, const Json& body) {
  return status == 409 && body.at("error").at("code") == "overtaken";
}

}  // namespace

void Client::change(std::string path, Json body, Site::Answer answer) {
  ++running_;
  take_ticket({std::move(path), std::move(body), std::move(answer)});
}

void Client::take_ticket(Change change) {
  ++change.tickets;
  const auto done = [this, change](int status, const Json& body, bool /*in_doubt*/) {
    status == 200 ? send(change, body.at("ticket").get<std::string>()) : finish(change, status, body);
  };
  try_controllers({"GET", "/v1/ticket", nullptr, timeline_.now() + kElectionTime, done});
}

void Client::send(const Change& change, const std::string& ticket) {
  const auto done = [this, change](int status, const Json& body, bool in_doubt) {
    const bool only_crossed = is_overtaken(status, body) && !in_doubt;
    only_crossed&& change.tickets < kMostTickets ? take_ticket(change) : finish(change, status, body);
  };
  try_controllers(
      {"POST", change.path + "?ticket=" + ticket, change.body, timeline_.now() + kElectionTime, done});
}

void Client::finish(const Change& change, int status, const Json& body) {
  --running_;
  if (change.answer) change.answer(status, body);
}

void Client::try_controllers(Call call) {
  site_.call(call.method, call.target, call.body, [this, call](int status, const Json& body) mutable {
    const bool is_final = status < 500 && status != 429;
    call.in_doubt |= status >= 500 && status != 503;
    const bool ends_round = ++call.tries % site_.controllers().size() == 0;
    if (is_final || (ends_round && timeline_.now() >= call.ends_at))
      return call.done(status, body, call.in_doubt);
    timeline_.after(ends_round ? kPauseBetweenRounds : Duration{}, [this, call] { try_controllers(call); });
  });
}

}  // namespace perch::sim
