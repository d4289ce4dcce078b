<configuration>
  <statusListener class="ch.qos.logback.core.status.NopStatusListener"/>
  <conversionRule conversionWord="safeMessage" class="quire.cli.logging.SafeLogMessage"/>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <filter class="quire.cli.logging.RepeatedErrorLimit"/>
    <encoder>
      <pattern>%d{yyyy-MM-dd HH:mm:ss.SSS} %-5level %safeMessage%n</pattern>
    </encoder>
  </appender>
  <!-- QUIRE_LOG=debug tells more of what a node does. It is off to keep logs short; turn it on to trace a fault. -->
  <!-- Neither it nor QUIRE_LIBRARY_LOG has been measured, or has a journal entry. -->
  <logger name="quire" level="${QUIRE_LOG:-info}"/>
  <logger name="quire.audit" level="info"/>
  <!-- Libraries warn, with stack traces, of every peer that goes away. Quire says that itself, once. -->
  <!-- QUIRE_LIBRARY_LOG=info shows what they say, for a fault inside Ratis, Netty or Kafka's coordinator. -->
  <root level="${QUIRE_LIBRARY_LOG:-error}">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
