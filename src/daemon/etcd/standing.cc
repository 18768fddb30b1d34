#include "daemon/etcd/standing.h"

#include <algorithm>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

namespace perch::daemon::etcd {

NLOHMANN_JSON_SERIALIZE_ENUM(State, {{State::waiting, "waiting"},
                                     {State::starting, "starting"},
                                     {State::learning, "learning"},
                                     {State::voting, "voting"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Record, cluster, progress, remembered, outdated)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Charter, token, tickets)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Standing, name, state, reason, record, has_log, ticket, charter)

namespace {

using Step = Decision::Step;

std::string print(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

template <class T>
std::optional<T> parse(std::string_view json) {
  try {
    // The library would cast any number to ours. Leaving the others out makes their keys missing.
    const auto keep = [](int /*depth*/, nlohmann::json::parse_event_t /*event*/,
                         const nlohmann::json& value) {
      return !value.is_number() || value.is_number_unsigned();
    };
    return nlohmann::json::parse(json, keep).template get<T>();
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

Decision wait(std::string reason) { return {Step::wait, std::move(reason)}; }

bool is_running(const Standing& standing) { return standing.state != State::waiting; }

const Charter* charter_for(const Situation& situation) {
  const auto names_us = [&](const Standing& holder) {
    return std::ranges::count(holder.charter.tickets, situation.self.ticket) > 0;
  };
  if (names_us(situation.self)) return &situation.self.charter;
  const auto holder = std::ranges::find_if(situation.others, names_us);
  return holder == situation.others.end() ? nullptr : &holder->charter;
}

// A majority of empty disks is not enough: the one that is missing may hold the site's config.
Decision decide_first_start(const Situation& situation) {
  if (situation.others.size() + 1 < situation.controllers) {
    return wait(fmt::format("a first start needs all {} controllers, and {} answer", situation.controllers,
                            situation.others.size() + 1));
  }
  if (std::ranges::any_of(situation.others, is_running)) return wait("an earlier first start is under way");
  return situation.is_founder ? Decision{Step::write_charter}
                              : wait("the first controller is founding the cluster");
}

Decision decide_resumption(const Situation& situation) {
  const Record& record = situation.self.record;
  if (!situation.self.has_log) return wait("this disk is empty, and the others have no quorum");
  if (record.outdated) return wait("this disk is old, and the others have no quorum");

  const size_t majority = situation.controllers / 2 + 1;
  const size_t witnesses =
      1 + static_cast<size_t>(std::ranges::count_if(situation.others, [&](const Standing& other) {
        return (other.has_log || other.record.progress > 0) && other.record.cluster == record.cluster;
      }));
  if (witnesses < majority) {
    return wait(fmt::format("{} controllers must answer with their disks, and {} do", majority, witnesses));
  }
  const bool all_answer = situation.others.size() + 1 == situation.controllers;
  const bool others_may_elect =
      std::cmp_greater_equal(std::ranges::count_if(situation.others, is_running), majority);
  if (situation.waited < kWitnessPatience && (!all_answer || others_may_elect)) {
    return wait("giving the others a moment to answer");
  }
  return {Step::resume};
}

}  // namespace

std::string to_string(State state) { return nlohmann::json(state).get<std::string>(); }
std::string to_json(const Record& record) { return print(record); }
std::string to_json(const Standing& standing) { return print(standing); }
std::optional<Record> parse_record(std::string_view json) { return parse<Record>(json); }
std::optional<Standing> parse_standing(std::string_view json) { return parse<Standing>(json); }

Decision decide(const Situation& situation) {
  if (const Charter* charter = charter_for(situation)) return {.step = Step::found, .charter = *charter};
  if (situation.others_have_quorum) return {Step::rejoin};
  const auto established = [](const Standing& standing) { return is_established(standing.record); };
  if (established(situation.self) || std::ranges::any_of(situation.others, established)) {
    return decide_resumption(situation);
  }
  return decide_first_start(situation);
}

void remember(Record& record, const Standing& other) {
  if (record.cluster == 0) record.cluster = other.record.cluster;
  if (record.cluster == 0 || record.cluster != other.record.cluster) return;
  uint64_t& highest = record.remembered[other.name];
  highest = std::max(highest, other.record.progress);
}

bool remembers_more(const Standing& other, const std::string& name, const Record& record) {
  const auto heard = other.record.remembered.find(name);
  return other.record.cluster == record.cluster && heard != other.record.remembered.end() &&
         heard->second > record.progress;
}

bool is_established(const Record& record) { return record.cluster != 0; }

}  // namespace perch::daemon::etcd
