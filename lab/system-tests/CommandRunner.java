// Runs the commands of test_client_faults.py in one JVM, because each JVM's start takes seconds.
// A request has one argument a line. Its response has the exit code, and then the output.
import com.nightjar.skyway.cli.SkywayCommand;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;

void main(String[] arguments) throws IOException {
  var address = new InetSocketAddress("127.0.0.1", Integer.parseInt(arguments[0]));
  HttpServer server = HttpServer.create(address, 0, "/", this::runCommand);
  server.setExecutor(Executors.newCachedThreadPool());
  server.start();
  IO.println("ready");
}

void runCommand(HttpExchange exchange) throws IOException {
  try (exchange) {
    String request = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    int exitCode =
        SkywayCommand.createCommandLine().setOut(writer).setErr(writer).execute(request.split("\n"));
    exchange.sendResponseHeaders(200, 0);
    exchange.getResponseBody().write((exitCode + "\n" + output).getBytes(StandardCharsets.UTF_8));
  }
}
