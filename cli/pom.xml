<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>com.nightjar.skyway</groupId>
    <artifactId>skyway-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../pom.xml</relativePath>
  </parent>

  <artifactId>skyway-cli</artifactId>

  <properties>
    <!-- This module is on the build's longest path, so its test classes run in parallel. -->
    <forkCount>0.2C</forkCount>
    <!-- The tests' nodes inherit this. They run too briefly to repay the optimizing compiler. -->
    <test.jvm.options>-XX:TieredStopAtLevel=1</test.jvm.options>
  </properties>
  <description>The skyway command.</description>

  <dependencies>
    <dependency>
      <groupId>com.nightjar.skyway</groupId>
      <artifactId>skyway-server</artifactId>
    </dependency>
    <dependency>
      <groupId>com.nightjar.skyway</groupId>
      <artifactId>skyway-client</artifactId>
    </dependency>
    <dependency>
      <groupId>com.nightjar.skyway</groupId>
      <artifactId>skyway-importer</artifactId>
    </dependency>
    <dependency>
      <groupId>com.nightjar.skyway</groupId>
      <artifactId>skyway-analysis</artifactId>
    </dependency>
    <dependency>
      <groupId>com.nightjar.skyway</groupId>
      <artifactId>skyway-warmup</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
    </dependency>
    <dependency>
      <groupId>org.seleniumhq.selenium</groupId>
      <artifactId>selenium-chrome-driver</artifactId>
      <version>4.53.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.nightjar.skyway</groupId>
      <artifactId>skyway-model</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <finalName>skyway-cli</finalName>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <!-- Collects the class path of bin/skyway. -->
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
