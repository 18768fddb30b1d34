#include "daemon/etcd/standing.h"

#include <algorithm>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

namespace perch::daemon::etcd {

NLOHMANN_JSON_SERIALIZE_ENUM(State, {{State::waiting, "waiting"},
                                     {State::starting, "starting"},
                                     {State::learning, "learning"},
                                     {State::voting, "voting"},
                                     {State::stalled, "stalled"}})

void to_json(nlohmann::json& json, const Record& record) {
  json = {{"cluster", record.cluster},   {"member", record.member},
          {"progress", record.progress}, {"remembered", record.remembered},
          {"moved", record.moved},       {"certificates", record.certificates},
          {"outdated", record.outdated}, {"is_voter", record.is_voter}};
  if (record.lineage) json["lineage"] = *record.lineage;
}

void from_json(const nlohmann::json& json, Record& record) {
  json.at("cluster").get_to(record.cluster);
  json.at("member").get_to(record.member);
  json.at("progress").get_to(record.progress);
  json.at("remembered").get_to(record.remembered);
  json.at("moved").get_to(record.moved);
  json.at("outdated").get_to(record.outdated);
  json.at("certificates").get_to(record.certificates);
  // A disk of 0.1.0 lacks `is_voter`. It has `forcing` if its log was being made into a cluster of one voter.
  record.is_voter = json.value("is_voter", false);
  if (json.value("forcing", false)) record.outdated = true;
  if (json.contains("lineage")) json.at("lineage").get_to(record.lineage.emplace());
}

void to_json(nlohmann::json& json, const Standing& standing) {
  json = {{"name", standing.name},       {"state", standing.state},
          {"reason", standing.reason},   {"record", standing.record},
          {"has_log", standing.has_log}, {"revocation_list", standing.revocation_list}};
  if (standing.log_end) json["log_end"] = *standing.log_end;
  if (standing.leaderless_log_end) json["leaderless_log_end"] = *standing.leaderless_log_end;
}

void from_json(const nlohmann::json& json, Standing& standing) {
  json.at("name").get_to(standing.name);
  json.at("state").get_to(standing.state);
  json.at("reason").get_to(standing.reason);
  json.at("record").get_to(standing.record);
  json.at("has_log").get_to(standing.has_log);
  json.at("revocation_list").get_to(standing.revocation_list);
  if (json.contains("log_end")) json.at("log_end").get_to(standing.log_end.emplace());
  if (json.contains("leaderless_log_end"))
    json.at("leaderless_log_end").get_to(standing.leaderless_log_end.emplace());
}

namespace {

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

bool is_superseded(const Record& record, const Record& by) {
  return record.cluster == by.cluster && record.lineage && record.lineage < by.lineage;
}

// Whether their Raft indexes can be compared.
bool share_history(const Record& one, const Record& other) {
  return one.cluster == other.cluster && !is_superseded(one, other) && !is_superseded(other, one);
}

// A majority of empty disks is not enough: the one that is missing may hold the site's config.
Result<Start> first_start(const Situation& situation) {
  const size_t answering = situation.others.size() + 1;
  if (answering < situation.controllers)
    return fail("a first start needs all {} controllers, and {} answer", situation.controllers, answering);
  if (!situation.is_founder) return fail("the first controller is founding the cluster");
  return Start::found;
}

// Any majority of good disks has every committed entry. An election without it would fork the log for good.
Result<> check_testimonies(const Situation& situation) {
  if (situation.others.size() + 1 == situation.controllers) return Ok{};
  for (const auto& entry : situation.testimonies) {
    const auto lacks = [&](const Standing& each) { return falls_short(each, entry.second); };
    if (entry.second.cluster == situation.self.record.cluster && lacks(situation.self) &&
        std::ranges::all_of(situation.others, lacks)) {
      return fail("{} knows of writes that are on no disk that answers; start the other controllers",
                  entry.first);
    }
  }
  return Ok{};
}

Result<Start> resume_among_witnesses(const Situation& situation) {
  const Record& record = situation.self.record;
  if (!situation.self.has_log) return fail("this disk is empty, and the others have no quorum");
  if (record.outdated) return fail("this disk is old, and the others have no quorum");

  size_t witnesses = 1;
  size_t empty = 0;
  for (const Standing& other : situation.others) {
    witnesses += share_history(other.record, record) ? 1 : 0;
    empty += other.record.cluster == 0 || is_superseded(other.record, record) ? 1 : 0;
  }
  if (witnesses + empty == situation.controllers) return Start::resume;  // nobody is left to ask
  const size_t majority = situation.controllers / 2 + 1;
  if (witnesses < majority)
    return fail("{} controllers must answer with their disks, and {} do", majority, witnesses);
  if (situation.waited < kWitnessPatience) return fail("giving the others a moment to answer");
  if (const auto checked = check_testimonies(situation); !checked) return checked.error();
  return Start::resume;
}

}  // namespace

std::string to_string(State state) { return nlohmann::json(state).get<std::string>(); }
std::string to_json(const Record& record) { return print(record); }
std::string to_json(const Standing& standing) { return print(standing); }
std::optional<Record> parse_record(std::string_view json) { return parse<Record>(json); }
std::optional<Standing> parse_standing(std::string_view json) { return parse<Standing>(json); }

bool falls_short(const Standing& standing, const Testimony& testimony) {
  if (standing.record.cluster != testimony.cluster || !standing.has_log) return true;
  const auto& [term, index] = testimony.committed;
  const std::optional<LogEnd> end = standing.log_end ? standing.log_end : standing.leaderless_log_end;
  return end && (end->first < term || end->second < index);
}

Result<Start> start_without_quorum(const Situation& situation) {
  const auto was_member = [](const Standing& standing) {
    return standing.record.cluster != 0 || (standing.has_log && standing.record.outdated);
  };
  if (was_member(situation.self) || std::ranges::any_of(situation.others, was_member))
    return resume_among_witnesses(situation);
  return first_start(situation);
}

bool should_sit_out_election(const Situation& situation) {
  const Standing& self = situation.self;
  size_t ahead = 0;
  size_t have_voted = 0;
  for (const Standing& other : situation.others) {
    if (!other.has_log || other.record.outdated || !share_history(other.record, self.record)) continue;
    // One that tells no end is running, or may start at any time.
    ahead +=
        !other.log_end || std::tie(other.log_end, self.name) > std::tie(self.log_end, other.name) ? 1 : 0;
    have_voted += other.state == State::voting || other.state == State::stalled ? 1 : 0;
  }
  // A majority that have had a leader, and have none now, cannot elect one without us.
  const size_t majority = situation.controllers / 2 + 1;
  return ahead >= majority && have_voted < majority;
}

std::optional<uint64_t> lineage_of_voters(const std::vector<Standing>& others) {
  std::optional<uint64_t> lineage;
  for (const Standing& other : others) {
    if (other.state == State::voting) lineage = std::max(lineage, other.record.lineage);
  }
  return lineage;
}

void remember(Record& record, const Standing& other) {
  if (record.cluster == 0 || !share_history(record, other.record)) return;
  uint64_t& highest = record.remembered[other.name];
  highest = std::max(highest, other.record.progress);
}

bool remembers_more(const Standing& other, const std::string& name, const Record& record) {
  if (is_superseded(record, other.record)) return true;
  const auto heard = other.record.remembered.find(name);
  return share_history(record, other.record) && heard != other.record.remembered.end() &&
         heard->second > record.progress;
}

}  // namespace perch::daemon::etcd
