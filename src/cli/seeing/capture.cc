// Reads a customer's frames from its gate, and from both while the gate moves.

#include <set>
#include <thread>

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <unistd.h>

#include "cli/commands.h"
#include "cli/seeing/interrupt.h"
#include "cli/seeing/pcapng.h"
#include "config/circuit_key_text.h"

namespace perch::cli {
namespace {

using std::chrono::microseconds;

constexpr auto kPause = 50ms;

microseconds wall_clock() {
  return std::chrono::duration_cast<microseconds>(std::chrono::system_clock::now().time_since_epoch());
}

using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

// A customer's traffic is for the owner of the file alone.
File open_output(const std::string& path) {
  if (path == "-" && isatty(STDOUT_FILENO) != 0)
    give_up(Cause::bad_input, "give -w FILE, or pipe it into `tshark -r -`");
  if (path == "-") return {stdout, std::fflush};
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
  if (descriptor < 0) throw std::system_error(errno, std::generic_category(), "cannot open " + path);
  return {fdopen(descriptor, "w"), std::fclose};
}

std::map<CircuitKey, std::string> circuit_names(Client& client, const Arguments& arguments) {
  std::map<CircuitKey, std::string> names{
      {config::circuit_key_in(client.get("/v1/site").at("config").at("core")), "core"}};
  const Json config = client.get(customer_path(arguments.customer)).at("config");
  for (const Json& circuit : config.value("circuits", Json::array()))
    names[config::circuit_key_in(circuit)] = circuit.at("name");
  const auto is_wanted = [&](const auto& entry) { return entry.second == arguments.name; };
  if (!arguments.name.empty() && std::ranges::none_of(names, is_wanted)) {
    give_up(Cause::bad_input, "{} has no circuit {}", arguments.customer, arguments.name);
  }
  return names;
}

class Capture {
 public:
  explicit Capture(const Arguments& arguments)
      : arguments_(arguments),
        client_(arguments.api),
        circuits_(circuit_names(client_, arguments)),
        file_(open_output(arguments.file.empty() ? "-" : arguments.file)),
        writer_(file_.get()) {
    ask(Json::object());
    for (const std::string& name : std::set(active_)) read_page(name, Json::object({{"gate", name}}));
  }

  // A page from each gate. False if that was all that they had.
  bool read() {
    bool more = false;
    if (active_.empty()) ask(Json::object());
    for (const std::string& name : std::set(active_))
      more |= read_page(name, {{"gate", name}, {"from", gates_[name].next}});
    write_in_order(/*all=*/!more);
    if (std::fflush(file_.get()) != 0)
      throw std::system_error(errno, std::generic_category(), "cannot write");
    return more;
  }

  // Frames from now on are not wanted.
  void stop() { ends_at_ = std::min(ends_at_, wall_clock()); }
  [[nodiscard]] bool is_past_the_end() const { return past_the_end_; }
  [[nodiscard]] bool is_full() const { return arguments_.limit != 0 && written_ >= arguments_.limit; }

  void finish() {
    write_in_order(true);
    fmt::print(stderr, "{} frames captured, {} missed\n", written_,
               !has_gap_      ? std::to_string(missed_)
               : missed_ == 0 ? "an unknown number"
                              : fmt::format("at least {}", missed_));
  }

 private:
  struct Gate {
    uint64_t next = 0;
    std::optional<microseconds> offset;  // from its clock to ours
  };

  Json ask(const Json& request) {
    Json answer = client_.ask(customer_path(arguments_.customer) + "/capture", request);
    listed_ = answer.at("gates").get<std::set<std::string>>();
    active_.insert(listed_.begin(), listed_.end());
    return answer;
  }

  bool read_page(const std::string& name, const Json& request) {
    Json page = ask(request);
    const bool more = page.value("more", false);
    if (!more && !listed_.contains(name)) active_.erase(name);
    Gate& gate = gates_[name];
    if (page.value("lost", false)) {
      fmt::print(stderr, "{} is down, and the last frames that it passed are missing\n", name);
      gate = {};
      has_gap_ = true;
      return false;
    }
    // An answer can only be late, so the least offset is the truest.
    const microseconds offset = wall_clock() - microseconds(page.at("now_us").get<int64_t>());
    gate.offset = std::min(gate.offset.value_or(offset), offset);
    gate.next = page.at("next");
    if (page.value("gap", false)) {
      fmt::print(stderr, "{} had stopped capturing, and the frames that it passed meanwhile are missing\n",
                 name);
      has_gap_ = true;
    }
    missed_ += page.at("missed").get<uint64_t>();
    for (Json& frame : page.at("frames")) {
      const microseconds at = microseconds(frame.at("at_us").get<int64_t>()) + *gate.offset;
      past_the_end_ |= at > ends_at_;
      if (at <= ends_at_) waiting_.emplace(at, std::move(frame));
      if (more) known_until_ = at;
    }
    return more;
  }

  void write_in_order(bool all) {
    for (; !waiting_.empty() && (all || waiting_.begin()->first <= known_until_);
         waiting_.erase(waiting_.begin())) {
      const auto& [at, frame] = *waiting_.begin();
      const CircuitKey key = config::circuit_key_in(frame);
      const std::string& circuit =
          circuits_.try_emplace(key, fmt::format("vni-{}", vni_of(key))).first->second;
      if (is_full() || (!arguments_.name.empty() && circuit != arguments_.name)) continue;
      std::string bytes;
      absl::Base64Unescape(frame.at("data").get<std::string>(), &bytes);
      last_at_ = std::max(last_at_, at);
      writer_.add(circuit, last_at_, frame.at("direction") == "in", bytes_of(bytes));
      ++written_;
    }
  }

  const Arguments& arguments_;
  Client client_;
  std::map<CircuitKey, std::string> circuits_;
  File file_;
  PcapngWriter writer_;
  std::map<std::string, Gate> gates_;
  std::set<std::string> listed_;  // by the leader
  std::set<std::string> active_;  // those, and any that may have more for us
  std::multimap<microseconds, Json> waiting_;
  microseconds known_until_{};
  microseconds last_at_{};
  microseconds ends_at_ = microseconds::max();
  bool past_the_end_ = false;
  uint64_t written_ = 0;
  uint64_t missed_ = 0;
  bool has_gap_ = false;  // in which nobody counted the frames
};

}  // namespace

void capture(const Arguments& arguments) {
  const Interrupt interrupt;
  Capture capture(arguments);
  fmt::print(stderr, "capturing the frames of {}\n", arguments.customer);
  const microseconds began_at = wall_clock();
  while (!capture.is_full() && !capture.is_past_the_end()) {
    const bool is_over = interrupt.raised() || (arguments.timeout_s != 0 &&
                                                to_seconds(wall_clock() - began_at) >= arguments.timeout_s);
    if (is_over) capture.stop();
    if (capture.read()) continue;
    if (is_over) break;
    std::this_thread::sleep_for(kPause);
  }
  capture.finish();
}

}  // namespace perch::cli
