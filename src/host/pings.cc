#include "host/pings.h"

#include "base/random.h"
#include "host/suspect.h"
#include "sandbox/arguments.h"

namespace perch::host {
namespace {

using nlohmann::json;

constexpr size_t kMaxOpen = 64;
constexpr Duration kResolveRetry = 5ms;

json describe(const forwarding::Echo& echo, const forwarding::EchoAnswer& answer, Duration round_trip) {
  const Family family = echo.to.family;
  json row{{"outcome", answer.kind == wire::kEchoReply.in(family) ? "reply" : "error"},
           {"icmp", wire::describe(family, answer.kind)},
           {"from", to_string(answer.from)},
           {"ttl", answer.ttl},
           {"time_ms", to_millis(round_trip)}};
  if (answer.kind == wire::kTooBig.in(family)) row["mtu"] = answer.parameter;
  return row;
}

}  // namespace

void Pings::start(Time now, const proto::Query& query) {
  sandbox::Arguments arguments(node::arguments_of(query));
  const auto to = arguments.address("to");
  arguments.require(to.has_value(), fail("to: is missing"));
  arguments.require(open_.size() < kMaxOpen, fail("the host has too many pings under way"));
  const forwarding::Echo echo{
      .to = to.value_or(IpAddress{}),
      .source = arguments.address("source"),
      .token = static_cast<uint32_t>(mix(query.id() + now.time_since_epoch().count())),
      .data_bytes = arguments.number<uint16_t>("size", 56, 0, 9000),
      .ttl = arguments.number<uint8_t>("ttl", 64, 1, 255)};
  const Duration timeout = arguments.number("timeout_ms", 1000, 1, 2000) * 1ms;  // the leader waits for 3 s
  if (const auto problem = arguments.problem()) return reply_(query.id(), *problem);
  open_.push_back({query.id(), CustomerId{query.customer()}, echo, now + timeout, now});
}

Time Pings::poll_open(Time now) {
  Time next = kNever;
  std::erase_if(open_, [&](Ping& ping) {
    const auto outcome = advance(now, ping);
    if (!outcome) next = std::min({next, ping.give_up_at, ping.sent_at ? kNever : ping.retry_at});
    if (outcome) reply_(ping.query, node::to_text(*outcome));
    return outcome.has_value();
  });
  return next;
}

std::optional<Result<json>> Pings::advance(Time now, Ping& ping) {
  const Suspect suspect(ping.customer);
  Replica* replica = replicas_.find(ping.customer);
  if (replica == nullptr) return Result<json>(json{{"outcome", "moved"}});
  if (replica->is_running() && !ping.sent_at && now >= ping.retry_at) {
    const Result<bool> sent = replica->send_echo(now, ping.echo);
    if (!sent) return Result<json>(sent.error());
    if (*sent) ping.sent_at = now;
    agenda_.wake(ping.customer);
    ping.retry_at = now + kResolveRetry;
  }
  const auto answer =
      replica->sandbox() != nullptr ? replica->sandbox()->answer_to(ping.echo.token) : std::nullopt;
  if (!answer && replica->is_running() && now < ping.give_up_at) return std::nullopt;
  replica->forget_echo(ping.echo.token);
  if (answer) return Result<json>(describe(ping.echo, *answer, answer->at - *ping.sent_at));
  return Result<json>(json{{"outcome", !replica->is_running() ? "moved"
                                       : ping.sent_at         ? "timeout"
                                                              : "unresolved"}});
}

}  // namespace perch::host
