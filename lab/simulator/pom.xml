<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>com.nightjar.skyway</groupId>
    <artifactId>skyway-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>skyway-simulator</artifactId>
  <description>Seeded fault simulation of the replica classes.</description>

  <properties>
    <!-- This module's tests take minutes, so its test classes run in parallel. -->
    <forkCount>0.1C</forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>com.nightjar.skyway</groupId>
      <artifactId>skyway-replica</artifactId>
    </dependency>
    <dependency>
      <groupId>com.nightjar.skyway</groupId>
      <artifactId>skyway-checker</artifactId>
    </dependency>
    <dependency>
      <groupId>com.nightjar.skyway</groupId>
      <artifactId>skyway-server</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
