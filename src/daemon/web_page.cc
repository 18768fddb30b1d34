#include "daemon/web_page.h"

namespace perch::daemon {
namespace {

constexpr const char* kPolicy =
    "default-src 'self'; connect-src 'self' https:; frame-ancestors 'none'; form-action 'self'; base-uri "
    "'none'";

std::optional<std::string_view> find_file(std::string_view path) {
  static const std::map<std::string_view, std::string_view> files{
#include "web_files.inc"
  };
  const auto found = files.find(path);
  return found == files.end() ? std::nullopt : std::optional(found->second);
}

const char* type_of(std::string_view path) {
  if (path.ends_with(".html")) return "text/html; charset=utf-8";
  if (path.ends_with(".js")) return "text/javascript; charset=utf-8";
  if (path.ends_with(".css")) return "text/css; charset=utf-8";
  return path.ends_with(".svg") ? "image/svg+xml" : "text/plain; charset=utf-8";
}

bool answer(const httplib::Request& request, httplib::Response& response) {
  if (request.method == "OPTIONS") {
    response.status = 204;
    response.set_header("Access-Control-Allow-Headers", "Authorization");
    response.set_header("Access-Control-Max-Age", "7200");
    return true;
  }
  const std::string path = request.path == "/" ? "/index.html" : request.path;
  const auto text = request.method == "GET" ? find_file(path) : std::nullopt;
  if (!text) return false;
  response.set_header("Content-Security-Policy", kPolicy);
  set_uncompressed(response, std::string(*text), type_of(path));
  return true;
}

}  // namespace

void serve_web_page(HttpServer& server, bool demands_tokens) {
  httplib::Headers headers{{"X-Content-Type-Options", "nosniff"}, {"Cache-Control", "no-store"}};
  if (demands_tokens) headers.emplace("Access-Control-Allow-Origin", "*");
  server.set_default_headers(std::move(headers));
  server.answer_without_body(answer);
}

}  // namespace perch::daemon
