<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.braid</groupId>
    <artifactId>braid-parent</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>braid-base</artifactId>
  <description>Byte codecs, and the clock and callback types that state machines are given.</description>
</project>
