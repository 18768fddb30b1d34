# Writes web/, the YAML reader that it uses and the API's description into web_files.inc as {"/path", "text"} pairs,
# for web_page.cc.
set(entries "")
macro(embed path file)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${file})
  file(READ ${file} text)
  string(APPEND entries "{\"/${path}\", R\"embedded(${text})embedded\"},\n")
endmacro()

file(GLOB_RECURSE web_files RELATIVE ${CMAKE_SOURCE_DIR}/web CONFIGURE_DEPENDS ${CMAKE_SOURCE_DIR}/web/*)
foreach(name ${web_files})
  embed(${name} ${CMAKE_SOURCE_DIR}/web/${name})
endforeach()
find_file(JS_YAML js-yaml.mjs PATHS /usr/share/nodejs/js-yaml/dist REQUIRED)
embed(yaml.js ${JS_YAML})
embed(openapi.yaml ${CMAKE_SOURCE_DIR}/docs/openapi.yaml)

file(CONFIGURE OUTPUT ${CMAKE_CURRENT_BINARY_DIR}/embedded/web_files.inc CONTENT "@entries@" @ONLY)
target_include_directories(daemon PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/embedded)
