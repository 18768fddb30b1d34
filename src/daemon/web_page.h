#pragma once

#include "daemon/http_server.h"

namespace perch::daemon {

// Serves the files of web/ to anybody: they hold no data. The page asks every site of a fleet itself, so a
// site that demands tokens also lets pages from elsewhere ask. One that does not must never do so.
void serve_web_page(HttpServer& server, bool demands_tokens);

}  // namespace perch::daemon
