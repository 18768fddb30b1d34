#include "daemon/token_files.h"

#include <thread>

#include <spdlog/spdlog.h>

#include "daemon/files.h"
#include "daemon/pause.h"
#include "security/context.h"
#include "security/token.h"

namespace perch::daemon {
namespace {

constexpr Duration kRetryInterval = 1s;

// Not in data_dir: the revocation must last as long as the file that names the token.
std::filesystem::path revoked_tokens_file(const NodeConfig& config) {
  return absolute(config.file).parent_path() / "revoked-tokens";
}

class LocalTokenFiles final : public controller::TokenFiles {
 public:
  LocalTokenFiles(const NodeConfig& config, bool is_revoked) : config_(config), is_revoked_(is_revoked) {}

  [[nodiscard]] bool is_first_token_revoked() const override { return is_revoked_; }

  void note_first_token_revoked() override {
    if (is_revoked_) return;
    is_revoked_ = true;
    const auto note = [this] {
      return append_to_file(revoked_tokens_file(config_), config_.admin_token_sha256 + "\n");
    };
    const Result<> noted = note();
    if (noted) return;
    spdlog::error("event=revocation_not_noted cause={:?}",
                  fmt::format("{}; mend that, or delete admin_token_sha256 from {}", noted.error().message,
                              config_.file.string()));
    retries_ = std::jthread([note](const std::stop_token& stop) {
      while (pause(stop, kRetryInterval)) {
        if (note()) return spdlog::info("event=revocation_noted");
      }
    });
  }

  Result<std::string> mint() override {
    const security::Credentials& credentials = *config_.credentials;
    const std::string authority = credentials.authority_pem();
    security::SiteContext site{
        .name = security::subject_entry(*security::read_certificate(authority), NID_organizationName),
        .ca = authority,
        .token = security::new_token(),
        .revoked = credentials.revocations().latest_pem()};
    for (const controller::Peer& peer : config_.controllers)
      site.api.push_back({peer.address, config_.api_port});
    std::error_code shown_by_the_write;
    create_directories(config_.data_dir,
                       shown_by_the_write);  // a controller on an external etcd has none yet
    const auto written = replace_file(config_.data_dir / "admin.yaml", security::print_context({site}));
    if (!written) return written.error();
    return security::hash_token(site.token);
  }

 private:
  const NodeConfig& config_;
  bool is_revoked_;
  std::jthread retries_;
};

}  // namespace

Result<std::shared_ptr<controller::TokenFiles>> open_token_files(const NodeConfig& config) {
  const std::filesystem::path file = revoked_tokens_file(config);
  bool is_revoked = false;
  if (std::error_code error; !config.admin_token_sha256.empty() && exists(file, error)) {
    const auto hashes = read_file(file);
    if (!hashes) return hashes.error();
    is_revoked = hashes->find(config.admin_token_sha256) != std::string::npos;
  }
  return {std::make_shared<LocalTokenFiles>(config, is_revoked)};
}

}  // namespace perch::daemon
