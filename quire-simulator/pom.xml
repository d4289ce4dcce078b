<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.quire</groupId>
    <artifactId>quire</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>quire-simulator</artifactId>
  <description>Runs the production core over a simulated network, disk and clock.</description>

  <dependencies>
    <dependency>
      <groupId>io.quire</groupId>
      <artifactId>quire-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.quire</groupId>
      <artifactId>quire-core</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
