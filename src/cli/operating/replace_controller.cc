// `perch replace-controller`. The new machine takes the old one's place in etcd by itself, when it starts.

#include <filesystem>
#include <thread>

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "cli/commands.h"
#include "cli/operating/shell.h"
#include "cli/progress.h"

namespace perch::cli {
namespace {

// Before any file is changed. Only a leader answers, so this also shows that the others have a quorum.
void check_that_it_is_down(Client& client, const std::string& name, const Arguments& arguments) {
  if (client.get(node_path(name)).at("role") != "controller")
    give_up(Cause::bad_input, "{} is not a controller; for another node, run `perch add-node {}`", name,
            arguments.file);
  // One that has only just stopped still counts as up.
  constexpr double kWaitForSilenceS = 3;
  // And a new leader calls a running one silent until its first hello.
  constexpr Duration kTimeToSayHello = 1s;
  const auto is_silent = [&] { return client.get(node_path(name)).at("state") != "up"; };
  const auto stays_silent = [&] {
    if (!is_silent()) return false;
    std::this_thread::sleep_for(kTimeToSayHello);
    return is_silent();
  };
  if (!Progress(kWaitForSilenceS).wait(stays_silent))
    give_up(Cause::failed, "{} is running; switch it off first", name);
}

void start_and_wait(Client& client, const Arguments& arguments, const Placeholders& values) {
  ShellCommand command(filled_in(arguments.command, values));
  Progress progress(arguments.timeout_s);
  if (!progress.wait([&] { return command.exit_status().has_value(); }) || command.exit_status() != 0)
    give_up(Cause::failed, "the command did not succeed; it is safe to try again");
  const std::string& name = values.at("node").front();
  if (!progress.wait([&] { return client.get(node_path(name)).at("voting").get<bool>(); }))
    give_up(Cause::failed, "{} does not vote yet; its log says why", name);
}

// The context file at hand may be another site's, whose controller of that name is down too.
security::SiteContext site_of_folder(const Arguments& arguments) {
  const std::filesystem::path own_file = std::filesystem::path(arguments.file) / "admin.yaml";
  Target target = arguments.api;
  if (target.config.empty() && exists(own_file)) target.config = own_file;
  const std::string authority = authority_certificate(arguments.file);
  for (security::SiteContext& site : chosen_sites(target)) {
    if (site.ca.empty() || absl::StrContains(site.ca, absl::StripAsciiWhitespace(authority)))
      return std::move(site);
  }
  give_up(Cause::bad_input, "{} is not the folder of a site that you have chosen; give --config {}",
          arguments.file, own_file.string());
}

}  // namespace

void replace_controller(const Arguments& arguments) {
  const std::filesystem::path folder = arguments.file;
  Client client(site_of_folder(arguments));
  const std::string name = arguments.node.substr(0, arguments.node.find('='));
  if (!arguments.unchecked) check_that_it_is_down(client, name, arguments);

  const std::string address = to_string(reissue_controller(arguments));
  if (arguments.command.empty()) {
    fmt::print(
        "{}: copy it to /etc/perch on {}, and run there: perchd controller --config /etc/perch/node.yaml\n",
        (folder / name).string(), address);
  } else {
    start_and_wait(client, arguments, {{"node", {name}}, {"address", {address}}});
    fmt::print("{} votes, at {}\n", name, address);
  }
  fmt::print(
      "No other node needs a restart. Copy each its revoked.pem, which has the old machine's certificate, "
      "and its\n"
      "node.yaml from {}.\n",
      folder.string());
}

}  // namespace perch::cli
