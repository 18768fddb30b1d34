// `report`: judges a run across machines from their records.

#include <set>

#include "base/archive.h"
#include "lab/commands/conclusion.h"
#include "lab/operator/terminal.h"
#include "lab/part/record_file.h"
#include "lab/report/judge.h"
#include "lab/scenario/parse.h"

namespace perch::lab {
namespace {

namespace fs = std::filesystem;

// An `at_s` beyond this is a Unix time.
constexpr Duration kLongestRun = 1'000'000'000s;

std::vector<fs::path> files_ending_in(std::string_view ending, const std::vector<fs::path>& folders) {
  std::vector<fs::path> files;
  for (const fs::path& folder : folders) {
    for (const fs::path& file :
         fs::recursive_directory_iterator(folder, fs::directory_options::skip_permission_denied)) {
      if (file.extension() == ending) files.push_back(file);
    }
  }
  return files;
}

Result<RecordFile> operator_record_from_pieces(const std::vector<fs::path>& folders) {
  std::vector<Piece> pieces;
  for (const fs::path& file : files_ending_in(kPieceEnding, folders)) {
    if (const std::optional<Piece> piece = load<Piece>(bytes_of(read_text(file)))) pieces.push_back(*piece);
  }
  if (pieces.empty()) return fail("the record of the last machine, the operator's, is missing");
  const Result<Buffer> whole = join_pieces(pieces);
  if (!whole) return whole.error();
  const std::optional<RecordFile> record = unpack(*whole);
  if (!record || !record->part.history) return fail("the pieces of the operator's record are damaged");
  return *record;
}

Result<std::vector<RecordFile>> find_records(const std::vector<fs::path>& folders) {
  std::vector<RecordFile> records;
  for (const fs::path& file : files_ending_in(kRecordEnding, folders)) {
    const std::optional<RecordFile> record = unpack(bytes_of(read_text(file)));
    if (!record) say("Skipping {}, which is not a whole record.", file.string());
    if (record) records.push_back(*record);
    if (record && record->run != records.front().run) return fail("{} is of another run", file.string());
  }
  if (std::ranges::any_of(records, [](const RecordFile& record) { return record.part.history.has_value(); }))
    return records;
  const Result<RecordFile> joined = operator_record_from_pieces(folders);
  if (!joined) return joined.error();
  records.push_back(*joined);
  if (joined->run != records.front().run) return fail("the {} files are of another run", kPieceEnding);
  return records;
}

Result<Fault> outside_fault(const Step& step, const FleetSpec& fleet, const History& history) {
  std::set<NodeName> taken;
  const std::vector<Selectors> selectors = selectors_of(step.action);
  std::vector<Nodes> sides(selectors.size());
  for (const bool others : {false, true}) {
    for (size_t side = 0; side < sides.size(); ++side) {
      for (const Selector& selector : selectors[side]) {
        const std::optional<Nodes> nodes = fixed_nodes(fleet, selector, sides.size() > 1);
        if (!nodes) return fail("{}: say which node '{}' was", step.text, selector.text);
        if ((selector.kind == Selector::Kind::others) != others) continue;
        std::ranges::copy_if(*nodes, std::back_inserter(sides[side]),
                             [&](NodeName node) { return taken.insert(node).second; });
      }
    }
  }
  std::optional<Fault> fault = fault_of(step.action, sides);
  if (!fault) return fail("{}: only kill, pause, partition, loss and slow are faults", step.text);
  fault->span.from = step.at > kLongestRun ? step.at - history.zero_since_1970 : step.at;
  if (step.lasts) fault->span.until = fault->span.from + *step.lasts;
  return *fault;
}

Result<> add_outside_faults(const fs::path& file, const Scenario& scenario, History& history) {
  const Result<std::vector<Step>> steps = load_steps(file, scenario);
  if (!steps) return steps.error();
  for (const Step& step : *steps) {
    const Result<Fault> fault = outside_fault(step, scenario.fleet, history);
    if (!fault) return fail("{}: {}", file.string(), fault.error().message);
    history.faults.push_back(*fault);
    for (StepLog& log : history.steps) {
      if (log.outcome == StepLog::Outcome::failed && fault->span.meets(log.span))
        log.outcome = StepLog::Outcome::refused;
    }
  }
  return Ok{};
}

// Only a kill can explain why a daemon's machine did not see the run out, and nothing can for the peers'.
void note_absences(const std::vector<RecordFile>& records, const FleetSpec& fleet, Evidence& evidence) {
  const Nodes daemons = daemons_of(fleet);
  std::map<uint32_t, std::vector<bool>> turns;
  for (const RecordFile& record : records) turns[record.part.machine].push_back(record.part.finished);
  for (uint32_t machine = 0; machine < records.front().run.machines; ++machine) {
    if (turns[machine] == std::vector{true}) continue;
    const auto explains = [&](const Fault& fault) {
      return fault.kind == Fault::Kind::kill && machine < daemons.size() && fault.names(daemons[machine]);
    };
    if (std::ranges::any_of(evidence.history.faults, explains)) continue;
    evidence.troubles.push_back(
        {evidence.history.end,
         fmt::format("the record of machine {} is missing or broken off, and no fault explains it",
                     machine)});
  }
}

}  // namespace

int report(Scenario scenario, const Options& options, const std::vector<fs::path>& folders,
           const fs::path& faults) {
  const Result<std::vector<RecordFile>> records = find_records(folders);
  if (!records) return give_up(records.error(), kBadInput);
  const RunLabel& run = records->front().run;
  scenario.seed = run.seed;
  const Plan plan(scenario, run.shards);
  if (run.customers != plan.customers().size() || run.steps != scenario.steps.size() ||
      run.machines != daemons_of(scenario.fleet).size() + run.shards + 1) {
    return give_up(fail("the records are of another scenario"), kBadInput);
  }

  Evidence evidence;
  for (const RecordFile& record : *records) evidence.add(record.part);
  if (!faults.empty()) {
    if (Result<> added = add_outside_faults(faults, scenario, evidence.history); !added)
      return give_up(added.error(), kBadInput);
  }
  note_absences(*records, scenario.fleet, evidence);
  return conclude(judge(plan, evidence), options);
}

}  // namespace perch::lab
