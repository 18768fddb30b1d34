#include "daemon/etcd/others.h"

#include <future>

namespace perch::daemon::etcd {
namespace {

constexpr Duration kAnswerTimeout = 300ms;

template <class Other, class Question>
auto ask_all(std::vector<Other>& others, Question question) {
  std::vector<std::future<std::invoke_result_t<Question, Other&>>> answers;
  answers.reserve(others.size());
  for (Other& other : others) answers.push_back(std::async(std::launch::async, question, std::ref(other)));
  return answers;
}

}  // namespace

Others::Others(const NodeConfig& config) : config_(config), api_(config.address, config.credentials) {
  for (const controller::Peer& peer : config.controllers) {
    if (peer.name != config.name)
      others_.push_back({peer, Client({peer.address, config.etcd_client_port}, config.credentials.get())});
  }
}

std::vector<Standing> Others::standings() {
  std::vector<Standing> standings;
  for (auto& answer : ask_all(others_, [this](const Other& other) { return standing_of(other.peer); })) {
    if (auto standing = answer.get()) standings.push_back(*std::move(standing));
  }
  return standings;
}

std::optional<Standing> Others::standing_of(const controller::Peer& peer) {
  const httplib::Result result =
      api_.send({peer.address, config_.api_port}, {.method = "GET", .path = kStandingPath},
                {kAnswerTimeout, kAnswerTimeout});
  auto standing = result ? parse_standing(result->body) : std::nullopt;
  return standing && standing->name == peer.name ? standing : std::nullopt;
}

Client* Others::find_quorum() {
  auto answers = ask_all(others_, [](Other& other) { return other.etcd.has_quorum(); });
  for (size_t i = 0; i < answers.size(); ++i) {
    if (answers[i].get()) return &others_[i].etcd;
  }
  return nullptr;
}

}  // namespace perch::daemon::etcd
