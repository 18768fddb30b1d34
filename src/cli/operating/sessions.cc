// `perch clear`, `perch disable` and `perch enable`.

#include "cli/commands.h"
#include "cli/output.h"

namespace perch::cli {
namespace {

void set_shutdown(const Arguments& arguments, const std::string& verb) {
  const char* kind = IpAddress::parse(arguments.peer) ? "peer" : "circuit";
  Json request(arguments.filters);
  request[kind] = arguments.peer;
  if (!arguments.comment.empty()) request["message"] = arguments.comment;
  const Json answer =
      Client(arguments.api).post(customer_path(arguments.customer) + "/" + verb, request.dump());
  print_change(arguments, answer,
               fmt::format("{} {} of {} {}", kind, arguments.peer, arguments.customer,
                           answer.at("changed")
                               ? fmt::format("is {}d by revision {}", verb, text_at(answer, "revision"))
                               : fmt::format("was {}d already", verb)));
}

}  // namespace

void disable(const Arguments& arguments) { set_shutdown(arguments, "disable"); }
void enable(const Arguments& arguments) { set_shutdown(arguments, "enable"); }

void clear(const Arguments& arguments) {
  Json request(arguments.filters);
  request["peer"] = arguments.peer;
  if (!arguments.comment.empty()) request["message"] = arguments.comment;
  const Json answer =
      Client(arguments.api).post(customer_path(arguments.customer) + "/clear", request.dump());
  const auto cleared = answer.at("cleared").get<uint64_t>();
  if (arguments.json) {
    print_change(arguments, answer);
  } else {
    for (const Json& each : answer.at("skipped"))
      fmt::print(stderr, "{} was not cleared: {}\n", text_at(each, "peer"), text_at(each, "reason"));
    if (cleared != 0)
      fmt::print("{}cleared {} {} of {}\n", site_label(arguments.api), cleared,
                 cleared == 1 ? "session" : "sessions", arguments.customer);
  }
  if (cleared == 0)
    give_up(Cause::failed, "nothing was cleared; try `perch show peers {}`", arguments.customer);
}

}  // namespace perch::cli
