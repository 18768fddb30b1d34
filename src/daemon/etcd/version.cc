#include "daemon/etcd/version.h"

#include <array>
#include <regex>

#include <fcntl.h>

#include "daemon/child.h"
#include "runtime/descriptor.h"
#include "runtime/system.h"

namespace perch::daemon::etcd {

constexpr Duration kRunTimeout = 10s;

std::optional<Version> parse_version(const std::string& text) {
  static const std::regex kVersion(R"((\d{1,4})\.(\d{1,4}))");
  std::smatch match;
  if (!std::regex_search(text, match, kVersion)) return std::nullopt;
  return Version{std::stoi(match[1]), std::stoi(match[2])};
}

Result<Version> version_of(const std::filesystem::path& program) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) return runtime::system_failure("cannot make a pipe");
  const runtime::Descriptor reader(ends[0]);
  const runtime::Descriptor writer(ends[1]);
  const auto child = Child::start({.program = program,
                                   .arguments = {"--version"},
                                   .environment = std::vector<std::string>(),
                                   .output = writer.get()});
  if (!child) return child.error();
  std::array<char, 256> output{};
  const bool has_answered =
      (*child)->wait(kRunTimeout) == 0 && read(reader.get(), output.data(), output.size() - 1) > 0;
  if (const auto version = has_answered ? parse_version(output.data()) : std::nullopt) return *version;
  return fail("`{} --version` gives no version; install etcd again", program.string());
}

Result<> check_can_join(Version own, Version oldest_other) {
  if (own == oldest_other || own == Version{oldest_other.major, oldest_other.minor + 1}) return Ok{};
  return fail("this controller has etcd {0}.{1}, which cannot join the others' {2}.{3}; install etcd {2}.{3}",
              own.major, own.minor, oldest_other.major, oldest_other.minor);
}

}  // namespace perch::daemon::etcd
